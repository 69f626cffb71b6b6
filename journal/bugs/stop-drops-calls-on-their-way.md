# A graceful stop dropped calls that were on their way

- **Found by:** An independent tester, on real processes.
- **How it showed:** Four restarts lost 8 or 9 large gRPC calls behind a balancer, and about 1 HTTP/1.1 request in 10,000.
- **Cause:** The one GOAWAY named the last stream at once, and idle HTTP/1.1 connections were closed just as pools turned to them.
- **Fix:** A stop first warns, with a GOAWAY that disowns nothing and a ping, and serves on until that is answered. It also waits until the idle HTTP/1.1 connections have all gone unused for a second.
- **Cost:** A stop takes up to 3 s longer. HTTP/1.1 can't warn an idle connection, so a request that crosses the close after such a second is still lost.
- **Test:** `TestAStopServesTheCallsThatAreOnTheirWay`.
