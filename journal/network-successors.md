# Replacing authorities in a running network

## Problem

Replacing an authority needed every member to edit a file and restart. The options were compared by
reasoning; only the chosen ones were built.

## Decisions

**Operators pass one file around.** The alternative was a configuration key whose signatures authorities
exchange. That saves sending a file, but needs a protocol for partial signatures and a running majority.
A file works when the old hosts are gone and only their keys remain.

**A successor names the identities that it replaces.** The first design had only a serial. But inline
`authorities` have no serial, so a node configured with the fourth set would adopt the second if their
members overlapped, and a cache could withhold the later ones. The serial remains, against a replay when a
network returns to an earlier set. Addresses are not part of the match, because members may list only one
IP version.

**Held lists of the old set bridge the change, but are never downloaded after it.** Without the bridge,
replacing a sole authority empties every view until the new one signs. With downloads, stolen keys of
retired authorities would count whenever a cache withheld the new lists. Only a new authority without a
list of its own downloads them, to inherit the relays' ages.

## Extensible formats

Making each record a length-prefixed byte string would hold every record twice, parsed and raw. Instead a
record and an entry end in an opaque field that takes part in comparison and hashing, and only the short
documents, the descriptor and the list header, are kept as raw signed bytes.

Version 1 signatures cover the old encoding and cannot be converted. Such lists are verified by the old
rule, used locally, and never served. Discarding them would have restarted every relay's weight ramp.

With 6,500 generated relays and 9 authorities, the new fields, including a nickname and a contact for
each relay, raise a first download from 1.13 to 1.20 MB, and an hour's updates from 48 to 52 kB.
