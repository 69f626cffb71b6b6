# Shared machines behind one cut link loaded nothing

- **Found by:** an independent tester.
- **How it showed:** 45 s after three machines died, 3 of 6 models answered nothing.
- **Cause:** Orders went only over a dispatcher's own link.
- **Fix:** They go through the peer that relayed its latest summary. Each has a number, so a late one does no harm. One of the two scripts still failed once in five runs, on crowded cores, and that run wasn't traced.
- **Cost:** One more hop for those orders.
- **Test:** `TestSharedMachinesAtARelayedDispatcherLoadModels`.
