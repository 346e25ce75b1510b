package vector

//go:noescape
func sumRowsKernel(t, rest *Tally, rows *Row, n int, lanes uint64)

//go:noescape
func pickRowsKernel(t *Tally, rows *Row, n int, lanes uint64, sign int32)

// joinListsKernel joins n lists of so many blocks with dst times sign, and leaves that times sign, plus bias. If it
// picks, the lists are multiplied too. It returns their bytes.
//
//go:noescape
func joinListsKernel(dst *Row, lists *byte, n, blocks int, sign, bias int32, picks bool) int

//go:noescape
func squeezeKernel(r *Row, lanes uint64)

func squeezeBitsKernel(set, lanes uint64) uint64

//go:noescape
func aboveKernel(r *Row, limit int32) uint64

//go:noescape
func pourCountsKernel(counts *float64, from *int32, n int)

// pourKernel finds the counts of a tally beside its figures.
//
//go:noescape
func pourKernel(counts, values *float64, figures *int32, bases *float64, n int, factor, power float64, by Combiner)

// heightsBackKernel sets so many rows before the last, given the changes and patches of that one.
//
//go:noescape
func heightsBackKernel(last *Row, changes *byte, patches *int32, stride, rows, lanes int)

//go:noescape
func addChangesKernel(sums *int64, changes *byte, stride, rows int, members *[Lanes]byte)

//go:noescape
func laneValuesKernel(values *float64, heights *int32, base, unit, divisor float64) uint64

//go:noescape
func raiseLanesKernel(r *Row, lanes uint64, by int32)

//go:noescape
func latestKernel(times *int64, values *float64, l *Latest, s *Scaling, first int, lanes uint64)

//go:noescape
func basesKernel(dst *float64, bases *[Lanes]int64, greatest *Row, lanes uint64) float64

//go:noescape
func pourListsKernel(l *Lists, counts, values *float64, first, end, stride int, s *Scaling, wanted *Row)
