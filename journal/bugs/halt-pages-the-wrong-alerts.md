# A halt raised the wrong alerts

- **Found by:** an independent tester, with a real Prometheus.
- **How it showed:** `LarkspurNoLeader` never fired. Others said to restart the dispatchers, which would have ended the service.
- **Cause:** A halted controller that led Raft counted as leading. It hears from no dispatcher, so it reported them all as silent.
- **Fix:** It reports that it doesn't lead, and none of the cluster's gauges.
- **Test:** `TestAHaltedControllerNeitherLeadsNorBlamesTheDispatchers`.
