package sim

// Salts keep the random choices made for one machine or site independent.
const (
	saltSite uint64 = iota + 1
	saltMachine
	saltTrait
	saltValues
	saltLevel
	saltJitter
	saltPower
	saltLoss
	saltOutage
	saltFlap
	saltDelivery
	saltSeries
)

const golden = 0x9e3779b97f4a7c15

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// hash returns draw number n of the sequence named by key and salt.
func hash(key, salt uint64, n int64) uint64 {
	return mix(key ^ salt*0xd1342543de82ef95 + uint64(n)*golden)
}

// dice is a short random sequence grown from one hash.
type dice uint64

func (d *dice) next() uint64 {
	*d += golden
	return mix(uint64(*d))
}

// below returns a number in [0, n).
func (d *dice) below(n int64) int64 { return int64(d.next() % uint64(n)) }

// oneIn is true once in n throws.
func (d *dice) oneIn(n int64) bool { return d.below(n) == 0 }

func pick[T any](d *dice, from ...T) T { return from[d.below(int64(len(from)))] }
