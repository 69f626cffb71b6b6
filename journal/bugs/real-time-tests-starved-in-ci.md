# Tests in real time failed when CI starved them

- **Found by:** CI. Eight tests of three packages failed in one run of the `race` step, and in none on the developers' host.
- **How it showed:** Waits of 10 s ran out, and requests counted as seconds older than the tests meant.
- **Cause:** Those tests took it for granted that their process runs. CI played all the packages at once under the race detector, some with tests that fill every core, while the other half of the host compiled and played the simulations. The stalls themselves weren't recorded, so that they came from this load is inferred. Withholding the cores for up to 1.5 s at random gave failures of the same kinds.
- **Fix:** CI now installs, compiles and plays the simulations first, and gives each package in real time about four cores. Tests of a connection's age run in virtual time. Others wait for a minute, or ask `lab/calm` whether the host ran.
- **Test:** the same tests, played while the cores are withheld.
