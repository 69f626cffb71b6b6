# The gateway's tests failed on hosts that stall

- **Found by:** CI.
- **How it showed:** Three tests failed under the race detector, where the package took 472 s. The test of a lost packet failed now and then.
- **Cause:** Simulations with one goroutine took minutes of CPU under the detector, beside 50 clusters that started at once. A stall of a second also makes a query with an ID unavailable, whatever its deadline. The lost packet's 20 tries shared a connection. A client that is held up for 40 ms acknowledges late, and TCP's wait then grows: a planted delay took it from 55 to 108 ms.
- **Fix:** Deadlines are long where they aren't the subject. A query is sent again only if `lab/calm` saw a stall, and a held-up copy never is. The detector skips the simulations and the waits of two minutes. Each try at losing a packet has a new connection.
- **Cost:** Most of these tests now use a deadline of 20 s.
- **Test:** The package passes while its cores are withheld for up to 3 s.
