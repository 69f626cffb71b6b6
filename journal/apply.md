# Applying a file

## The problem

A settings file made version 1, and was ignored from then on. Everything later took one command for each change, so a team with a hundred models had no one place that said what
the cluster should be, and a chart's values did nothing on an upgrade. Simply making the cluster equal to the file would be worse: the next upgrade would undo the budget cut that
someone made during the night.

## The invariants

1. **A field changes only if the file changes it, and the cluster still has the last file's value.** This is a three-way merge. It costs one copy of the last file in the state, about
   90 bytes a model. The log gets a JSON merge patch of it.
2. **A file and a cluster are described by one function.** A file is read into the first settings that it would found, and `Settings.Describe` turns those, or a running cluster's, into a
   manifest. So "an export founds an equal cluster" and "an export changes nothing" are the same fact. What the leader decides is never described, so it needs no exceptions in the merge.
3. **A file doesn't bring back what was taken away, unless it proves that it is newer.** See below. It costs up to 64 numbers in `Limits`.
4. **An apply makes the edits that commands make, on one draft, and then describes the draft again.** If a field that was to change hasn't, the apply fails. That refuses the removal of
   `instance_types`, which a catalog edit keeps when it isn't given, and will catch a new key that has no edit.

## The older file after a newer one

File A has a budget of 10, and B cuts it to 4. If A comes again, the last file and the cluster both have 4, so a plain three-way merge raises the budget. Nothing in A says whether it is a stale job or a decision.

| option | why not |
| --- | --- |
| Accept it | It is just the case that the feature is meant to prevent |
| Remember the hashes of earlier files | It misses an old export, and an old copy with one line edited. A restore forgets the hashes |
| No file may raise the budget after a cut | Safe, but the usual raise to a new amount would need a ceremony |
| Require a serial number in every file | Every edit would need two lines changed |
| **Remember the values that were taken away** | Chosen |

Any file that was applied or exported holds a budget that the cluster once had. `Limits` already remembers revoked tenants, and survives a restore through its witnesses, so former budgets went there.
An optional `revision` is the proof of being newer. It proves that only against the last file, so it doesn't override a cut that was made after that file.

The first build trusted that list on an upgraded cluster, where it starts empty: after an export had been applied, the founding file undid a cut from before the upgrade.
Now a cluster that may have forgotten a budget asks a revision of every raise.

What is left: a file that was never applied, has no revision, and has a budget that the cluster never had, can't be told from a new one if its command starts after the cut.
A restore at first forgot the revisions since its backup. An independent check then sent a pipeline's numbered files again, in order. Each had a higher revision than the last, so one raised a budget from $0.50 to $1.20, though a later file had cut it. The highest revision is now in `Limits` too. Those files can still be applied again, which brings back what the restore lost, but they undo no cut or revocation.
A second check sent an older file that had never been applied, so its budget was no former one, and it undid the cut. After a restore, a file below the highest revision now raises no budget at all.

## Wrong guesses

These failed on paper, and weren't built.

- **Shares as the cluster stores them.** They sum to 1, so adding one model would change a thousand fields, and a retirement by command would conflict with all of them. A model now keeps the share that the file gave.
- **A model has a catalog only where it differs from the cluster's.** That is right for writing, and wrong for merging. `larkspur catalog` changes only the default model's, so every other model seemed
  to have been given the old one by somebody. The merge now spells out what a model inherits wherever any of the three sides has its own.
- **Compare a model's goals.** A canary's goal is 5%, and a rollback by the leader resets them. The manifest has the weights that were asked for.
- **A list of fields.** Two keys were added to the catalog while this was written. Fields are found by reflection on the JSON names, with nine exceptions where the file's key differs, and a test fails if the reader doesn't know one.
- **Send the file as it is.** It names other files, and a controller must not read its own disk for a caller. The command writes the file out whole, with the writer that `export` uses.

## What random tests found

`TestAnyMixOfFilesAndCommands...` plays 20 random files, old files, exports, commands and rollbacks for each seed. In 2,500 seeds on each kind of cluster, no old file undid a cut. The fourth invariant
refused five applies that were good, for two causes. A catalog that a command had given one version brought its old price back for all. And a merge could leave no model with a share, which `Describe` writes another way. Each has a test now.

## Time

`go test ./internal/control/controller -run XXX -bench Apply` times one draft with 1,000 models, on three busy cores, in one run. The leader drafts each edit twice.

| the file changes | a pool for each version, at first | with a shelf | shared machines |
| --- | --- | --- | --- |
| nothing | 15 ms | 19 ms | 14 ms |
| one version | 41 ms | 49 ms | 38 ms |
| a curve, for every model | 1,033 ms | 108 ms | 30 ms |
| every version | 1,287 ms | 135 ms | 114 ms |
| 998 models added | 505 ms | 152 ms | 189 ms |

At first each edit copied all 2,000 types twice, which was 40% of the profile. It also listed every slot (14%) and every type in use (9%). A second on Raft's goroutine risks an election.
Bulk edits would have been a second path. A `shelf` instead hides the other models' types from each edit, and the draft keeps the two lists.
