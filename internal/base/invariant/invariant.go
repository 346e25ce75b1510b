// Package invariant stops a program whose own state has become impossible. A node that went on
// could spread the fault to its peers; one that stops is a fault that the cluster survives.
package invariant

// Check panics unless a rule holds. It is for the program's own mistakes, never for input or disks.
func Check(holds bool, rule string) {
	if !holds {
		broken(rule)
	}
}

// broken stands apart so that Check is inlined.
func broken(rule string) { panic("a bug in lacuna has broken this rule; please report it: " + rule) }
