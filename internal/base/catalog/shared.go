package catalog

// SharedModels is what a shared machine is rented to run, in place of one model version. It holds whichever versions it is ordered to.
var SharedModels = ModelID{"larkspur", "shared"}
