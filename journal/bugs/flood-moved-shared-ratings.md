# A flood of small queries moved shared models' ratings

- **Found by:** random floods in the simulator.
- **How it showed:** The flooded model's rating rose over its load while it refused half. The other models had 88 to 94% in time.
- **Cause:** Its diluted mix was adopted. And only some cells counted the tenant's flood as lent, so the rest passed for a rise of its share.
- **Fix:** Neither moves in an overload, and lent load counts towards one. [The journal](../yielding-by-lead.md) has the rest.
- **Cost:** Shares stay as they are while a tenant's flood lasts.
- **Test:** `TestAFloodOfSmallQueriesMovesNoSharedModelsRating`.
