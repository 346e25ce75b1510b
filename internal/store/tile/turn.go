package tile

// This file has the writer's loops over rows, each in a portable form and in AVX2.

// columns is the heights of a block, lane by lane.
type columns [Lanes][blockRows]int32

// transpose sets the first n rows to the heights of some columns. It may set further ones, up to a multiple of 4.
func transpose(rows []row, c *columns, n int) {
	if accelerated {
		_ = rows[(n+3)&^3-1]
		transposeKernel(&rows[0], c, n)
		return
	}
	for r := range rows[:n] {
		for lane := range c {
			rows[r][lane] = c[lane][r]
		}
	}
}

// differences is the reverse of expand. For each row after the first it sets a mask, of the lanes that differ from the
// row before or are among always, and lists their changes. It returns how many those are, and needs room for a row
// more.
func differences(changes []int32, masks []uint64, rows []row, always uint64) (n int) {
	_, _ = changes[len(rows)*Lanes-1], masks[len(rows)-2]
	if accelerated {
		return differencesKernel(&changes[0], &masks[0], &rows[0], len(rows)-1, always)
	}
	for r := range rows[1:] {
		masks[r] = 0
		for lane, height := range &rows[r+1] {
			if change := height - rows[r][lane]; change != 0 || always>>lane&1 != 0 {
				changes[n], masks[r], n = change, masks[r]|1<<lane, n+1
			}
		}
	}
	return n
}

// gathered has, for each mask of eight lanes, those that are set.
//
//nolint:unused // the assembly reads it
var gathered = func() (table [256][8]int32) {
	for m := range table {
		n := 0
		for lane := range eachLane(uint64(m)) {
			table[m][n], n = int32(lane), n+1
		}
	}
	return table
}()
