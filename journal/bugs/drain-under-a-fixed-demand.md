# A drain takes the rating under a fixed demand

An independent test found that `larkspur drain` releases a healthy machine a whole boot before its replacement serves, with room in the budget for both. `TestKnownIssueADrainLeavesAFixedDemandMet` shows it.

No fix was tried. An operator also drains a machine that gives bad scores, and that one must stop at once. The command would have to tell the two apart. Until then, raise the demand first.
