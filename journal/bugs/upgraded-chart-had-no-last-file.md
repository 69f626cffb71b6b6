# After the chart's upgrade from 0.5.0, a cut in the values was refused

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** `helm upgrade` failed with "no file has been applied yet".
- **Cause:** The changelog's steps applied no file, since the install's own is refused until the catalog has been set.
- **Fix:** A fifth step applies the same values again.
- **Test:** None in the repository, since CI has no chart of 0.5.0. The tester's script passes with that step.
