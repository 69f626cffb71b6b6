# One host's TLS handshakes held up everyone's

- **Found by:** An independent tester, on real processes.
- **How it showed:** A host with no token kept 1,000 handshakes waiting. A balancer's probes then timed out, and a tenant had about 1% in time. It now has 100%.
- **Cause:** A stock client's handshake computed on its own goroutine, so all of them took turns in the runtime's one queue.
- **Fix:** They need the passes that nodes' handshakes do. Each host waits for those in a line of its own, for each port. A connection that loses its place gives up its handshake.
- **Cost:** None measured. Behind a balancer that passes TLS through, all callers are one host, and share a line.
- **Test:** `TestOneHostsFloodOfHandshakesDoesNotGoAheadOfAnothers`.
