# H26: no stand-in was rented while one pool answered InternalError

- **Found by:** an independent test, on real processes and a loopback mock of EC2.
- **How it showed:** 96 empty fleets and 190 versions in two minutes, with the demand unmet.
- **Cause:** The error counted as a throttle, which is asked for again without end.
- **Fix:** It is a refusal of its own kind. Three in a row cool the type down.
- **Tests:** `TestAStandInIsRentedWhileATypeKeepsMeetingFaults`.
