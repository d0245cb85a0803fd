# Seven faults in the replacement of authorities

Five were leads from an independent model's reading. Its test of the operator's tools repeated two of those on real processes, and found the last two. The tests are in `successors` and
`operation::reloads`, and each fails without its fix.

| Bug | Cause | Fix |
|---|---|---|
| A successor that a restart applied was lost with the next one, so late nodes could not follow | It was only in memory | The start saves it |
| Two in quick succession emptied a client's view for 42-47 s | Only the last replaced set bridged the gap | The latest replaced set with a majority of lists does, also after a restart. After: 0 s |
| One that arrived during catch-up blocked signing | The required number of peers was computed once | It is computed per attempt |
| A reload of an earlier file reported success and changed nothing | Any file of the chain was accepted | A lower serial than the last loaded is refused. An unchanged, outdated file stays valid, since nodes adopt successors without their files |
| Two with one serial would split the network | An authority signed any number | It signs one, recorded in `signed-successor.json`. Any two majorities share an authority |
| `network.json` overrode an address that was edited later | Successors match by identity | `network-origin.json` records when the configured set changed. That set keeps the old successor's serial, or peers would send the successor again |
| An authority with inline `authorities` signed serial 1 again, which no node adopted | An inline set has no serial | It takes that of its saved successor. Without one, the first signer goes above the serial that requesters claim |

A claimed serial is unverified. A gap is harmless, so the only defence is a cap of 1,000 per successor. Learning the missing successor from relays was rejected: the authority cannot verify its predecessors, and a forged
serial of 2^32-1 would end all succession. Accepting any serial would allow replays, since a move of an address keeps the identities.

**The documented commands** made the shell's output file the `network_file`, so repeating them truncated it. They now install a copy. The reproduction script types the old commands and still fails; no program can undo a truncation
that precedes its start, but `network.json` now holds the successor.

**Cost.** Correcting a signed draft needs the deletion of `signed-successor.json`. An authority that has never seen its successor must be running when it signs first.
