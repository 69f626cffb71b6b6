package virtual

import "time"

// Block makes the callback that is running take d longer, as a slow system call does. The node hears nothing meanwhile,
// and what it has written in this turn leaves afterwards. It does nothing unless the node has cores (SetCores).
func (n *Node) Block(d time.Duration) {
	if n.cpu != nil {
		n.lengthenTurn(d)
	}
}
