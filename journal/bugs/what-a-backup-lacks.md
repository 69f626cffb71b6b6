# Two things that a restore still gets wrong about machines

Both came from a reading of the code, and from one `status` that showed $2.50 and a pending cut while $0.80 ran.

**Machines of a type that the backup lacks are released,** though nothing can be rented for 5 minutes on EC2: `TestKnownIssueARestoreKeepsTheMachinesOfATypeThatItsBackupLacks`. They have no profile to be rated by. A folder's catalog has one, but a witness tells only of limits. That wasn't tried. Those of a model that the backup lacks are released by design, since the restore gives that model up.

**The backup's own machines keep their money while the cloud denies knowing them,** for 10 minutes on EC2: `TestKnownIssueARestoreFreesTheMoneyOfMachinesThatTheCloudHasForgotten`. That gives the same signs as the `status` did, but that run wasn't repeated. The error is on the safe side. Freeing the money once the listings have caught up would halve the time, but EC2 may deny a running instance for longer than that.
