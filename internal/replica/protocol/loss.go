package protocol

// loss says where a replica may lack facts that it once held. It rebuilds until that is nowhere.
// Bit 0 is anywhere; each other bit stands for every 63rd day.
type loss uint64

const lostAnywhere loss = 1

// lossOfDays returns the loss of some days, or of anything if they are nil.
func lossOfDays(days []int64) (l loss) {
	if days == nil {
		return lostAnywhere
	}
	for _, day := range days {
		l |= 2 << (uint64(day) % 63)
	}
	return l
}

// canRebuild tells whether a replica's copy is good for another. A confirmed fact was on two disks,
// so two replicas that have lost different days have not lost it between them. One that knows of
// no loss may be on an old disk, and so needs a whole copy.
func (l loss) canRebuild(asker loss) bool {
	return l == 0 || asker != 0 && (l|asker)&lostAnywhere == 0 && l&asker == 0
}

func (st *state) rebuilding() bool { return st.lost != 0 }

// unsalvaged is a salvage that has failed in some life, with the loss that was known before it. The next try may yet
// confine the damage to some days.
type unsalvaged struct {
	life   uint64
	before loss
}
