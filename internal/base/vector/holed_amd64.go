package vector

//go:noescape
func holedKernel(h *Holed, lanes uint64, by Bounding)
