# K55: masked sockets, hosts without IPv6, and subdomains under `finchway run`

**Found by** an independent model's tests of the connectors, everyday programs and the records.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The program's own socket was covered with `/dev/null` | The poll for the host's sockets went by path | [The poll is gone](k45-host-sockets.md) | `socket_is_judged_by_its_owner_whatever_its_path` |
| No start if new namespaces have `disable_ipv6` | Only the error of a kernel without IPv6 was expected | The run continues with IPv4, through which names reach any server | `namespace_with_disabled_ipv6_gets_an_ipv4_network` |
| `--allow-name LABEL.finch` did not cover `www.LABEL.finch` | Whole hostnames were compared | Parsed service names are, which also covers the `.onion` alias. An endpoint's name still matches only itself | `allowed_service_covers_its_subdomains_and_nothing_else` |

**Cost.** None.
