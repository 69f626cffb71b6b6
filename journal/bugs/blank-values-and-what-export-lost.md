# A blank value was the default, and an export lost settings

**Found** by applying a catalog as a template leaves it when a variable isn't set, and by editing and applying an export.

**It showed** as a type with no quota and no boot time, and as a canary of 1% for 30 minutes that became 5% for one. A no-break space before a comment made the comment part of a type's name, and so replaced the type.

**Cause.** Four keys each had a check of their own for a blank, and the rest had none. `canary` and `bake` were used by the apply that brought them, and never saved. The round-trip test compared two manifests, and both lacked what had been dropped.

**Fix.** Reading any key fails if it is blank, and reading any text fails if it has a character that looks like a space or like nothing. A model's `canary` and `bake` are saved, and merged like any other field.
A new round trip, which also compares what the reader returns, found two more losses. The cluster's `name` is now saved. A version's catalog with other `features` than its model's was ignored, and is now refused.

**Tests.** `TestNoKeyMayBeBlank`, `TestACharacterThatLooksLikeASpaceOrLikeNothingMakesNoOtherName`, `TestAnExportLosesNoSetting` and `TestAnExportKeepsTheCanaryAndTheBake`.
