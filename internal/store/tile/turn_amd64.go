package tile

//go:noescape
func transposeKernel(rows *row, c *columns, n int)

//go:noescape
func differencesKernel(changes *int32, masks *uint64, rows *row, n int, always uint64) int
