package vector

//go:noescape
func bucketKernel(h *Bucket, first, end int)
