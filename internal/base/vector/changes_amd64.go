package vector

// changeSumKernel adds the waiting days, and stops at an hour that is malformed.
//
//go:noescape
func changeSumKernel(c *ChangeSum) (sound bool)
