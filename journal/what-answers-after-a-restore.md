# Which versions answer after a restore

**The problem.** A restore lists each version that the cloud or a worker shows, and gave it shoppers if the backup's versions had too few machines. That version may be a shadow, which must never answer a caller.
The first rule kept apart the versions that an informant called shadows. It failed with no informant, with a stale one, and with a backup that lists no versions.

| option | why it lost |
| --- | --- |
| Mark a shadow's instances at the cloud | The operator's own workers have no mark. A version keeps its machines when it becomes a shadow, and when it stops being one |
| Have the worker remember it | A worker forgets when it restarts, and a disaster restarts everything |
| Guess that a model's only running version is no shadow | The shadow's machines may be the only ones that are left |
| Trust a version once the operator confirms the restore | The word is about the budget and the tokens, and is often given in advance |

**The choice.** Ask for the opposite evidence. A version with no weight in the backup answers only if something shows that it has had shoppers, so a silent or stale informant can cost only availability.
Dispatchers and folders already told of weights, and the registrars' keepsakes now do too.

An open model has no weights. So the leader saves which versions its machines run, and a restored one takes only those. Our first plan was to lift that once an informant said that the model was still open.
But that informant may be from before the first rollout. Only the confirmation of all the registrars lifts it.

**The cost.** After a restore that nothing informs, a version that was rolled out since the backup needs `larkspur rollout` again, or its model waits for new machines.
After a restore that the operator confirms, an open model takes a new version only by a rollout or a catalog.
