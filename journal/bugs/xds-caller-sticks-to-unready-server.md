# An xDS caller stuck to a dispatcher with no configuration

- **Found by:** An independent tester, on real processes.
- **How it showed:** A new caller had 0 of 2,000 answered, while two gateways were ready.
- **Cause:** Only its stream was failed, and a library stays with the first address that takes its connection.
- **Fix:** The connection is ended too, and that host's next ones are refused for 30 s, or until there is a configuration.
- **Cost:** That host's gRPC probes over TLS fail meanwhile.
- **Test:** `TestAnXDSCallerIsSentOnByADispatcherWithNoConfiguration`.
