package level

// Memory is a request's account.
type Memory interface {
	TryGrow(bytes int64) error
	Shrink(bytes int64)
}

// A percentile holds levels for a whole bucket, so its memory grows with the readings. The first freeBytes are part of
// what every task may take.
const freeBytes = 1 << 20

// Budget puts that memory on an account. With no account it refuses nothing.
type Budget struct {
	Memory Memory

	used, reserved int64
	refusal        error
}

// take tells whether so many more bytes may be used. After one refusal, none may.
func (b *Budget) take(bytes int64) bool {
	if b == nil || b.Memory == nil {
		return true
	}
	if b.used += bytes; b.refusal == nil && b.used > freeBytes+b.reserved {
		more := b.used - b.reserved
		if b.refusal = b.Memory.TryGrow(more); b.refusal == nil {
			b.reserved += more
		}
	}
	return b.refusal == nil
}

// end gives all back, and returns the refusal if there was one. Large tells that the memory is not worth keeping.
func (b *Budget) end() (large bool, _ error) {
	reserved, refusal := b.reserved, b.refusal
	if reserved > 0 {
		b.Memory.Shrink(reserved)
	}
	*b = Budget{Memory: b.Memory}
	return reserved > 8*maxHeldSlots, refusal
}
