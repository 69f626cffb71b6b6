# Splitting the controller

**The problem.** `leader` had 146 methods, in a package of 9,951 lines in which every file could reach every field. The saved version's maps, the dispatchers' reports and the operators' edits
were all one dot away from any round. A reader couldn't tell who changes what without reading the whole package.

## The options

| option | verdict |
| --- | --- |
| Put the methods on smaller types in the same package | It lowers the count, and hides nothing. The editor was such a type already |
| Move only the operators' edits out | They need the draft, the settings and the state, so those must leave the controller first |
| Split by hand, over many commits | About 60 files and their tests change. Every other change to the controller would conflict with each step |
| **Split in one step, by a program** | Chosen. A list said which declaration goes where. A program on `go/types` moved them, exported the names that cross, and reported any that led back to the leader |

## The result

| package | its job | what it keeps out of reach |
| --- | --- | --- |
| `store` | The saved version, its history, and the draft of the next | The machines and their tallies, which only `Apply` and `Restore` change |
| `edits` | Operators' changes and files | It sees the leader only through `Host` |
| `presence` | Which machines the dispatchers have | All of its state. Seventeen files used to read its fields |
| `fleet` | Each machine's stages and troubles, and the census | All of its state but the zones' outages |
| `rebuild`, `realmodel` | The pool after a restore, and what real machines say of their models | They keep none |
| `controller` | The round, the queue, the links and the roll call | |

`leader` now has 86 methods, and its package about 3,600 lines. `Fleet` has 51, which is still many. A draft's `Base` and `Change` are exported, so only a comment keeps a caller from changing the saved settings.

**The split saved no code.** Without comments and blank lines, the seven packages have about 8,520 lines, where the one had 8,150. Imports and the methods that read private state make the difference.
`deadcode` found nothing unreachable in the controller, the registrar or the gateway. A search for repeated runs of six lines showed no logic written twice in their product code, among its 40 largest finds.

`dispatch.query` was left as it is. Its fields are grouped by job into embedded types, each in the file that uses it, and it is on the hot path.

## What went wrong

Exporting a field puts it in its struct's JSON. `Edit.vetted` became `Edit.Vetted`, so an edit that was decoded with that key would have skipped the vetting of a new controller or registrar. No test failed, and nor did the simulator's results differ.
Reading the struct showed it. `TestOnlyTheLeaderCanSayThatAnEditIsVetted` now covers it, and no other field of an encoded struct was exported.

The simulator's JSON results were the same in every byte before and after, for 90 s of `faults`, `rollout`, `real-cloud` and `market` at scale 0.01. Those runs have no restore and apply no file, for which the evidence is the controller's own tests.
