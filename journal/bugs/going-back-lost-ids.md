# Going back to 0.6.0 lost IDs

A registrar's blocks had a new mark, which 0.6.0 skips. After going back it started as after a loss, and 8 s later answered again an ID of the last 30 minutes.

Nothing in a folder can make that release refuse IDs for longer, so it has to read them. Blocks have its format again. What they had gained, the latest birth and the proof, now goes in changes whose age makes that release skip them. That costs 12 bytes a block.
A timed key is written with the age 1, which this release doesn't use for any other, so 0.6.0 keeps it for 30 minutes as a plain one.

`TestTheLastReleaseFindsEveryIDInAFolderAndNothingElse` reads folders as that release does. The step `upgrade` resends a plain and a timed ID to its real binary.

0.6.0 needs its old memory for the IDs, 2.9 times as much.

## Folders that were filled by a copy

Two independent testers then replaced the folders one at a time, and went back: 50 of 50 timed IDs were answered again, on an idle cluster. A copy left out every timed key that was over 65 s old, since the
floor stands for it. Under load it also has only fingerprints of the older plain keys. No earlier release can use either.

- Under a light load a timed key now stays exact for 30 minutes, as a plain one does, and goes into copies. So going back loses nothing. Light is up to a seventh of the registrars' room, and 3,300 IDs a second at most.
- Under more, the source says that its table is thin, and a registrar that fills a new folder from it seals that for 30 minutes (`registrar/thin.go`). An earlier release finds no identity there, and takes the folder for
  a lost one, which to it is the truth. If only a minority is sealed, it copies the keys from the others. Otherwise 21d73ed4 answers no ID until `members forget`, which must wait until the 30 minutes are over.

0.6.0 has no such wait: replacements that all reach each other vote. So going back to it within 30 minutes of replacing every registrar under load is a loss of IDs, and only the changelog's wait prevents that.
We looked for anything in a folder that would stop it, and found only tricks, such as a pipe in place of a file. Sending the source's files along with the copy would close it, at up to 10 GB for each replacement,
and for no reader but an old release.

`TestAnEarlierReleaseFindsEveryIDInAReplacedFolderOrTakesItForALostOne` has both loads.
