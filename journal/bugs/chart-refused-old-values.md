# The chart refused the last release's values

- **Found by:** an independent tester.
- **How it showed:** The changelog says to uninstall 0.5.0, and install with the same values. If those set `cloud` or `host`, the install was refused, with the cluster already stopped.
- **Cause:** Those roles left the chart, and their keys left its schema.
- **Fix:** The schema takes both, and ignores them. Other values may still be refused, such as too little memory for the demand, so the changelog's steps now begin by rendering the new chart.
- **Test:** `TestTheValuesOfTheLastReleaseAreTaken`.
