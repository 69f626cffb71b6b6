# A retired model forgot its rollbacks, and a dark version made one up

**Found** by applying files in odd orders to a running cluster.

| the files | what happened | cause | fix | test |
| --- | --- | --- | --- | --- |
| version 2, version 1, no such model, and version 2 again | Version 2 got all the shoppers, with no canary | The list of rollbacks left with the model | The settings keep it until the model returns, also through a restore | `TestARetiredModelKeepsItsRollbacks` |
| version 2 with no weight, then 3, then 2, then 3 | The last was refused, since 3 "has been rolled back" | 2 was listed before 3, so its first rollout looked like going back | Such a version moves to the list's end at its first rollout | `TestRollingOutADarkVersionTakesNoLaterOneBack` |
