# Renting where the load is

The leader measures each zone's share of the load, and the planner rents for those shares.
