# A second test of typed input, TLS and images

A model that had not written these parts ran them on real processes, in network and mount namespaces. It also found [W79](bugs/W79-ipv6-join-address-misread.md). Each fix has a test.

| Input | Fault | Fix |
| --- | --- | --- |
| `http.allowed_hosts` with a scheme, a port or brackets | The certificate had the entry as typed, so curl refused it | It has the parsed name |
| A host with a final dot | It did not match the name without one | The dot is ignored |
| One address in `http.plain_networks` | `config set` said "expected a sequence" | It stands for that machine. A list's error is about its item |
| A `--url` with the port 99999 | The command used 443 | Refused |
| A path that starts with `$HOME`, or `XDG_DATA_HOME` with `~` | A directory of that name | Refused, and expanded |
| `chat_template_kwargs` as a string | Ignored | Refused |
| A chat template's `tojson` with `ensure_ascii`, `sort_keys` or `separators` | Ignored, so tools looked other than in training | Obeyed, as by Python's `json.dumps` |
| `kvmesh-prepare-image` with an API key in an invalid configuration | **It passed, so all copies had one key.** A failed read counted as an absent key | It stops at that error |
| The same with an enrolled box in another data directory | **It passed, so all copies had one identity** | It checks the configured directory |
| The same on a card whose box never ran | It failed, and advised an option that it lacks | It passes |
| `/etc/hosts` without a final newline, or missing | `localhost` was lost; no SSH host key was created | Both work |

**What held.** About 90 requests with misplaced, mistyped and foreign fields; a label file in 11 encodings and line endings, and a configuration in 23; `http.plain_networks`
on a dual-stack listener, and the warning of `doctor`; a wrong or missing API key; Python's strict verification of the certificate;
and a model in three files, of which a later one was damaged, edited or missing.

**Not tried.** Shortened tools beyond their own tests, real swap areas, and a boot of a copied card.

**Limits.** A card that restarts between `kvmesh-prepare-image` and its copying gets new keys, which all copies then share.
If a later file of a running box's model disappears, `doctor` reports that under the first file's name.
