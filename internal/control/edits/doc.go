// Package edits writes an operator's change into a draft of the next version.
//
// Its invariant is that an edit with a base never undoes what an operator has set since that base (order.go), and that an edit is
// accepted only if the settings as a whole can still be planned from. An edit that fails may leave its draft half written, so the
// caller throws that draft away. Nothing here saves a version, chooses a pool or calls the cloud.
//
// Every command that changes a cluster sends one Edit, and Editor.Write is where it arrives. A settings file is no second path:
// apply.go works out what the file changes, and apply_edits.go makes those changes, by the edits that commands would send
// wherever there is one.
//
// To add a setting, give Edit a field, write it in Editor.write, and name it in Edit.settings, or a delayed edit could undo it.
package edits
