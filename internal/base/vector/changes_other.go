//go:build !amd64

package vector

func changeSumKernel(*ChangeSum) bool { panic("no kernel") }
