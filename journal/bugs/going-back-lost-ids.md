# Going back to 0.6.0 lost IDs

A registrar's blocks had a new mark, which 0.6.0 skips. After going back it started as after a loss, and 8 s later answered again an ID of the last 30 minutes.

Nothing in a folder can make that release refuse IDs for longer, so it has to read them. Blocks have its format again. What they had gained, the latest birth and the proof, now goes in changes whose age makes that release skip them. That costs 12 bytes a block.
A timed key is written with the age 1, which this release doesn't use for any other, so 0.6.0 keeps it for 30 minutes as a plain one.

`TestTheLastReleaseFindsEveryIDInAFolderAndNothingElse` reads folders as that release does. The step `upgrade` resends a plain and a timed ID to its real binary.

Two limits stay. 0.6.0 needs its old memory for the IDs, 2.9 times as much. And it can't use a key that was copied as a fingerprint, so an ID is lost if every registrar that granted it has since had its folder replaced, under a load of over 3,300 IDs a second.
