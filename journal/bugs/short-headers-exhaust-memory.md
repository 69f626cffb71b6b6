# 120 MB of headers killed a dispatcher

- **Found by:** An independent tester, on real processes.
- **How it showed:** 7,950 HTTP/1.1 connections with 15 KB of short headers each took 1.9 GiB.
- **Cause:** The library parses a head into a map of about 250 KB, which was kept until the answer, and while an unfinished head waited.
- **Fix:** A head is gathered as bytes and parsed only once it is whole. The map is dropped as soon as the handler has seen it, as are declared and sent trailers.
- **Cost:** One more copy of a head that comes in pieces and isn't in the usual form.
- **Test:** `TestManyShortHeadersTakeLittleMoreMemoryThanTheirBytes`.
