# Scores are simulated only on request

## The problem

A cluster simulated until it learnt that its model was real: from `real: true`, from a `start` command, or from a real worker. So a hand-written catalog without the mark gave made-up scores, with status 200 and the real model's name, until the first real worker joined.
The fact that a worker had joined was saved beside the catalog, and `export` printed only the catalog. A cluster that was founded from an export therefore went back to simulating.

## The options

| option | why not, or why |
| --- | --- |
| Have `export` print `real: true` | It fixes the export, and leaves every hand-written catalog wrong until its first worker |
| Give simulated answers another model's name | A stock caller doesn't read the name |
| A key `simulated: true` in the built-in catalogs | People start their own catalog from a copy of one, and would keep the key |
| Save the request at the founding | A cluster from an earlier release has none saved, so it needs a second rule. A backup would carry the request to controllers that nobody asked |
| **Each controller of the simulated cloud is asked by its own flag, and one that wasn't ends the simulation when it leads** | Chosen. One rule covers a founding, an upgrade and a restore |

The cost is that a simulated cluster becomes real for good if one controller is restarted without the flag and then leads. It has nothing of value to lose, and the version's reason names the flag.

## Details that took a second try

- A built-in catalog was first recognised by where its file came from. `larkspur up scenarios/peak.yaml` in a clone reads the same catalog from disk, and would have rented nothing. It is now recognised by its content.
- A controller first looked for built-in catalogs only in its `--settings` file, which is only for founding. A restart after that file was moved, or had a typo, made the cluster real for good. The saved catalog now counts too.
- The saved settings had two marks, one in the catalog and one beside it, and a new catalog overwrote the first. Ending the simulation now sets both, and nothing else writes either. The planner reads the catalog's, so a real pool with an unmarked catalog is now rated as one with a marked catalog always was.
- With the mark in the cluster and not in the file, `diff` showed a difference that no apply could remove. The merge now reads every catalog of a real cluster as marked, in the last file too.
- A model's own catalog could say `real: true`, and the founding dropped that. Any real catalog in a file now makes the cluster real.
- At first every controller needed the flag, whatever it rented from. That broke each cluster whose operator had started workers with `--simulate`, by hand or in an EC2 image, and protected nobody: that flag is a request. Only the simulated cloud starts a simulated machine that no command line names, so only its controllers need to be asked. The chart writes its workers' command lines, so it has a value of its own.
- A worker can't read the variable as it reads `--simulate`, since one environment file serves every role, and most workers have a real model. It follows the variable only where it would otherwise end with an error.
