# Settings of one model

## The problem

`per_row`, `per_query` and `repeat` were only in a model's URL. A machine with one server for all its models has one URL. A sequence model's `per_query=history` therefore made the tree models beside it fail to load, since they have no such input. Without it, the sequence model's queries could never be split.

## Options

| option | why not, or why |
| --- | --- |
| Ignore a name that a model doesn't have | A typo in `per_query` beside `per_row=*` would silently cut a history by row, and give wrong scores |
| Put each model's settings in the worker's catalog | Each machine reads its own file, so two could differ under one version's name. Adding a model would need new machines |
| Save them with the model, and apply a change to running copies | Old and new copies of one version would serve side by side, and a rollback would give the old version the new settings |
| **Save them with each version, and send them in its orders** | Chosen. It is how a version's `memory_gb` already works |

## Details

- If a version has any of the three, the worker drops all three from its URL. Overriding one key at a time reads more naturally, but the other two could then differ between machines.
- `sample_file` changes no score, and a stale sample must be replaceable, so it may change under one name.
- Dispatchers and workers hand the settings back after a restore from a backup that lacks the version. Otherwise it would take those of the version before it, whose `per_row` may be false of it.
- A worker unloads a copy whose order has other settings than it was loaded with. So the rule holds even if a name is retired and listed again.
- Models with machines of their own get no orders, and each has its own URL, so the keys are refused there.
- `deadline` needed no new state. It is short for the file's classes with another deadline.

## Not done

A worker's flags that name tensors, such as `--scores-output`, are still each machine's own.
