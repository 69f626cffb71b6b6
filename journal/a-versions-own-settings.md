# A version's settings are its own

`per_row`, `per_query` and `repeat` decide whether a query is joined with others, so the wrong ones give [wrong scores](bugs/version-got-anothers-settings.md). A file writes them under a model, and the cluster keeps them by version.

## The rule

They are fixed when a version is first listed on shared machines, and come from the file that lists it. They stay in the entry that keeps an unlisted version's digests. Where nobody knows them, a command is refused, and a version that already runs goes whole.

## The options

These were weighed by reading, and only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| How does the merge compare them? | By model, described by the version that the last file named | An entry of `versions` can't say "those in the URL", and a kept entry would list an old version again |
| | Set aside, and then each version with itself | Chosen. No command sets them, so they need no three-way merge |
| What does `larkspur rollout` give a new version? | The heaviest version's, or the last file's | Both guess that the new model is like the old |
| | None | The URL's `per_row=*` would then hold for a model that had said otherwise |
| | Whole queries | Right scores, but the rating falls in silence, and the choice is for good |
| | A refusal, if the model has ever had its own | Chosen. Every cluster that shares machines has a file |
| How is "no `per_row`" sent? | A new field | A worker of an earlier release would ignore it, and take its URL's |
| | A list with no names, `,` | Chosen. Every release reads that as no names. `,,` marks unknown settings, and so survives orders, informants and a second restore |

## What is left

- A version with no settings of its own has those in each machine's URL, which the controllers don't see.
- A version that nothing remembers counts as new. That takes 4,096 later departures, or a restore that hears of neither its settings nor its digests.
- A version's own `catalog` is still merged by model. It holds profiles, and changes no score.
