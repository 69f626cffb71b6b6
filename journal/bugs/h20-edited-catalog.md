# An edit of the first catalog kept controllers from starting

**Found by.** An independent test.

**How it showed.** After a price was raised in the file, a restart failed with "over the budget".

**Cause.** The settings were checked at every start.

**Fix.** A mistake in them stops only a controller that has to make version 1.

**Tests.** `TestSettingsMatterOnlyForVersion1`.

**What else was tried, and what is left.** Skipping the file whenever there is a log wouldn't do: a founder may crash before version 1.
