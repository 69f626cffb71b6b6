# A short manual

**Problem.** The manual had grown from 55,600 words at 0.6.0 to 71,800. Each fix had added its own sentence, so the usual case and the rarest one stood side by side, in words that only this project uses, such as hold, gate, informant and control.
Several rules were told on three or four pages.

| option | why it lost or won |
| --- | --- |
| Edit each sentence in place | The pages would have kept their order and their length |
| Delete what no operator acts on | Many of those rules are written down nowhere else, and they explain surprising log lines |
| Rewrite each page, and move the exact rules here | Chosen |

**Decision.** A page gives the usual case first, with an example, and ends with a table of its edge cases. It keeps every command, key, promise, and limit that a user is likely to meet.
The finer rules moved with their wording unchanged, as [thresholds](thresholds.md) did after 0.4.0. They describe `b226347a`, and the code is the authority.

| entry | what it holds |
| --- | --- |
| [serving](internals/serving.md) | A query's path, the packages, the protocol's corners, tenants' accounts and xDS |
| [ids](internals/ids.md) | How an ID is won, kept and copied |
| [models](internals/models.md) | `profile`'s search, merging, names of versions, and blame for failures |
| [shared-machines](internals/shared-machines.md) | Digests, loading and placement |
| [pool](internals/pool.md) | Rollouts, replacements, the forecast, ratings and zones |
| [recovery](internals/recovery.md) | Restores, `apply`, the chart and the providers |
| [lab](internals/lab.md) | The parsers' corners, the bench and the simulator's prices |

**The check.** A script listed each old sentence that shared under 42% of its words with any two lines of its new page, or had a name in backticks that was gone, and that hadn't moved here. It found 140, of which about 35 held a fact that was then put back.
It can't see a sentence whose words stayed and whose meaning changed.

**What went back.** A second reading returned what programs depend on to the manual: the keys of the status, a result and a record, the scenario's events, the stored headers, and the stated limits. It also found one changed meaning: that an `invalid` query doesn't count against a canary.

**What it costs.** The moved text is about 29,000 words, some of which the manual also says more briefly. Nothing keeps it up to date.
