# A flood left a bystander's connection unread

- **Found by:** A review of this journal. An independent tester then saw light callers have 77 to 98% in time beside a flood.
- **How it showed:** In some runs a light caller had 36 to 59% answered.
- **Cause:** By reading, there were two. Senders were hashed into 64 groups, so a light one could share a flooder's debt. And one refusal was enough to leave a connection unread, after which its queries were stale, and were refused in turn.
- **Fix:** A new sender joins the group that has fewest. A connection counts as a flooder's only once its refusals have outnumbered its admitted queries.
- **Cost:** A flood is read for 32 more refusals on each connection. Past 64 senders, groups are still shared. The gain wasn't measured on real processes.
- **Test:** `TestAStrayRefusalLeavesNoBystanderUnread`, `TestAFewSendersEachHaveAGroupOfTheirOwn`.
