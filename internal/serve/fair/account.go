package fair

// leastWeight stands for weight 0. It is so far under any real weight that its account is served only when no other owes anything.
const leastWeight = 1e-12

// Account is the work that has been admitted for one party, and that an ideal fair server has not yet done. Accounts nest:
//
//	debt of a parent = Σ debts of its children
//
// Its zero value has weight 0 and no parent.
type Account struct {
	Weight float64

	debt   float64
	parent *Account
	owing  []*Account // the children whose debt is above 0
}

// Under makes the account a child of another. It must owe nothing.
func (a *Account) Under(parent *Account) *Account {
	a.parent = parent
	return a
}

// Charge adds work to the debt of an account that has no children, and to the debts of its ancestors.
func (a *Account) Charge(work float64) {
	for ; a != nil && work > 0; a = a.parent {
		if a.debt == 0 && a.parent != nil {
			a.parent.owing = append(a.parent.owing, a)
		}
		a.debt += work
	}
}

// Serve takes up to that much work off the debt, and returns what it had no use for. The children that owe something divide
// the work by weight, and what one doesn't need goes to the others. That is generalized processor sharing.
func (a *Account) Serve(work float64) (unused float64) {
	if len(a.owing) == 0 {
		done := min(work, a.debt)
		a.debt -= done
		return work - done
	}
	for work > 0 && len(a.owing) > 0 {
		each, still := work/a.owingWeight(), a.owing[:0]
		work, a.debt = 0, 0
		for _, child := range a.owing {
			work += child.Serve(each * child.weight())
			if child.debt > 0 {
				still, a.debt = append(still, child), a.debt+child.debt
			}
		}
		clear(a.owing[len(still):])
		a.owing = still
	}
	return work
}

func (a *Account) weight() float64 { return max(a.Weight, leastWeight) }

func (a *Account) owingWeight() (sum float64) {
	for _, child := range a.owing {
		sum += child.weight()
	}
	return sum
}

// parts returns how many times a child's weight goes into that of all the children that owe something, and at least 1. The child's
// debt times that is what the account would owe if they were all as far in debt as this one.
func (a *Account) parts(child *Account) float64 { return max(1, a.owingWeight()/child.weight()) }
