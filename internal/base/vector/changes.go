package vector

import "math/bits"

// ChangeSum adds up days of levels, in 32 bits that may wrap around. Each is kept as its changes from slot to slot, in the bytes
// that package contour describes. It gathers many before it reads any, so that memory brings the later ones meanwhile.
// It is only for processors on which [SumsChanges] holds.
type ChangeSum struct {
	sums   []int32
	wanted []ChangedHour
	// stride is the room of an hour among the sums, and coded how many blocks of codes it has.
	stride, coded, slotBits int
	n, ahead                int
	waiting                 [changesTogether]ChangedDay
}

// So many days are gathered, and memory is asked for each hour about so many before its turn.
const changesTogether, hoursAhead = 64, 24

// SumsChanges tells whether the processor has what a [ChangeSum] needs.
func SumsChanges() bool { return hasWide }

// ChangedHour is the first slots of an hour.
type ChangedHour struct{ Hour, Slots int }

// ChangedDay says where a level's hours lie. Eight bytes can be read at each of its ends, and 64 beyond its hours.
type ChangedDay struct {
	// Hours has Size bytes, among which the level's first hour begins at Begin.
	Hours *byte
	// Ends has where that hour ends, in so many Bits. The end of each further hour follows after a Row of bytes.
	Ends                   *byte
	Size, Begin, Row, Bits uint32
	Factor                 int32
}

// ChangeStride returns the room that the changes of an hour take among the sums. It has at least one to spare.
func ChangeStride(slots int) int { return 1 << max(bits.Len(uint(slots)), 4) }

// Begin takes the sums, which have a stride for each wanted hour of so many slots. What is left in a stride after its wanted
// slots means nothing.
func (c *ChangeSum) Begin(sums []int32, wanted []ChangedHour, slots int) {
	c.forget()
	c.stride, c.coded, c.slotBits = ChangeStride(slots), (slots+Block-1)/Block, bits.Len(uint(slots-1))
	c.sums, c.wanted, c.ahead = sums[:len(wanted)*c.stride], wanted, (hoursAhead-1)/max(len(wanted), 1)+1
}

// Add adds a day, whose bytes must last until Flush.
func (c *ChangeSum) Add(d ChangedDay) {
	c.waiting[c.n] = d
	c.n++
	if c.n == changesTogether {
		c.Flush()
	}
}

// Flush completes the sums.
func (c *ChangeSum) Flush() {
	defer c.forget()
	if c.n > 0 && len(c.wanted) > 0 && !changeSumKernel(c) {
		panic("an hour of changes is malformed")
	}
}

func (c *ChangeSum) forget() {
	clear(c.waiting[:c.n])
	c.n = 0
}

// changeUnpacker is how two blocks of codes of one width are brought to 32 bits.
//
//nolint:unused // the assembly reads it
type changeUnpacker struct {
	bytes  [8 * Block]byte
	shifts [2 * Block]uint32
}

//nolint:unused // the assembly reads it
var changeUnpackers = func() (table [widestPacked + 1]changeUnpacker) {
	for width := range table {
		for i := range 2 * Block {
			table[width].shifts[i] = uint32(i * width % 8)
			for j := range 4 {
				table[width].bytes[4*i+j] = byte(i*width/8 + j)
			}
		}
	}
	return table
}()

// changeCodes has, by the first byte of an hour, the mask of a code and the change that the code 0 stands for.
//
//nolint:unused // the assembly reads it
var changeCodes = func() (table [256][2]int32) {
	for head := range table {
		all := int64(1)<<(head&31) - 1
		table[head] = [2]int32{int32(all), int32([4]int64{-((all + 1) >> 1), -all}[head>>5&3])}
	}
	return table
}()
