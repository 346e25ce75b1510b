package vector

// In each, n is a positive multiple of four.

//go:noescape
func addUpKernel(steps *int64, n int) (bits int64)

//go:noescape
func addMultiplesKernel(dst *float64, v *int64, n int, factor float64)

// addDigitsKernel adds the digits of values, four at a time, until one has others than [exact.Digits] takes or more than most.
//
//go:noescape
func addDigitsKernel(dst, values *float64, n int, power, most float64) (taken int, largest float64)
