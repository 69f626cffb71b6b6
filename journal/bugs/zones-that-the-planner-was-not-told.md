# The planner wasn't told of a dark zone, or of a model's fewest zones

- **Found by:** a reading of the code.
- **How it showed:** A new leader could launch into a zone that its predecessor had found lost. A scenario's models served from one zone, whatever `min_zones` said, unless they shared machines.
- **Cause:** Only a death that this leader had seen put a zone out. `min_zones` reached only the placing of copies.
- **Fix:** A zone with silent dispatchers and no machine is out, from before the leader's first move. A model's own pool is planned again with a machine in each zone that it lacks.
- **Cost:** Such a zone gets one probe first, even if only its dispatchers are down. A lost zone that never had a dispatcher still gives a new leader no sign.
- **Test:** `TestANewLeaderAvoidsAZoneWithSilentDispatchersAndNoMachine` and `TestEachModelServesFromItsFewestZones`.
