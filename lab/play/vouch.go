package play

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/members"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// vouchEvery is how often the player gives the word. Each time saves a version.
const vouchEvery = 1200 * time.Millisecond

// noteRevival is told of each node that starts again after a kill. It returns a function to call once that node does its job.
//
// Registrars that come back without their folders wait for the operator's word, unless enough others have theirs. The player has
// killed the old processes, so it can truthfully give that word. Simulated registrars have no folders, and never wait for it.
func (p *Player) noteRevival(n node.Peer, disk scenario.Disk) (ready func()) {
	p.noteDoubt(n, disk)
	if n.Role != node.Registrar || disk == scenario.DiskKept || p.opts.Simulated {
		return func() {}
	}
	p.blank = append(p.blank, n)
	if len(p.blank) == Registrars/2+1 {
		p.after(vouchEvery, p.vouch)
	}
	return func() { p.blank = slices.DeleteFunc(p.blank, func(other node.Peer) bool { return other == n }) }
}

// vouch gives the word again and again while most registrars are blank, since it holds only for those that the leader has heard.
func (p *Player) vouch() {
	if 2*len(p.blank) > Registrars && !p.over {
		p.stage.Change(admin.Change{Members: &members.Edit{Forget: true}, BaseVersion: new(p.latest().Version)}, func(error) {
			p.after(vouchEvery, p.vouch)
		})
	}
}

// doubts counts what the player has done that can leave restarted controllers with no proof of their disks.
type doubts struct{ restarts, lostFolders int } // of controllers, and of registrars

// noteDoubt has the player confirm the controllers' state once most of them may have restarted together, and most registrars may be
// blank. Whatever knows of a lost version halts them all the same.
func (p *Player) noteDoubt(n node.Peer, disk scenario.Disk) {
	switch {
	case n.Role == node.Controller:
		p.doubts.restarts++
	case n.Role == node.Registrar && disk != scenario.DiskKept:
		p.doubts.lostFolders++
	default:
		return
	}
	if 2*p.doubts.restarts > p.scenario.Controllers && 2*p.doubts.lostFolders > Registrars {
		p.insistOn(&record.Fault{Kind: "confirmation"}, "confirmation", admin.Change{ConfirmRestore: true})
	}
}
