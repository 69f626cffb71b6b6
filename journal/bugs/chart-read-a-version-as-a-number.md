# The chart served 1.1 for version 1.10

- **Found by:** an independent tester, who rendered the chart and ran its settings.
- **How it showed:** `version: 1.10` loaded and served `1.1`. `version: 20270110` in the catalog gave the Pods `ranker/2.027011e+07`.
- **Cause:** Helm reads such a value as a number, and the schema didn't ask for a string.
- **Fix:** The schema asks for a string wherever a model or a version is named, and refuses a fraction in a `start` command. Helm makes strings of a mapping's keys before any check, so a key of `version` that looks like a number must also be named under `versions`.
- **Cost:** Values with `version: 7` need quotes, and `--set` becomes `--set-string`.
- **Test:** `TestTheChartRefusesAVersionThatIsANumber`.
