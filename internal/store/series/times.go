package series

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// appendTimes appends rising times: the first, and then each change of their step, and how often that step repeats.
func appendTimes(dst []byte, times []int64) []byte {
	dst = appendUvarints(dst, times[0])
	for i, before := 1, int64(0); i < len(times); {
		step, n := times[i]-times[i-1], 1
		for i+n < len(times) && times[i+n]-times[i+n-1] == step {
			n++
		}
		if n == 1 {
			dst = binary.AppendVarint(dst, (step-before)<<1)
		} else {
			dst = appendUvarints(binary.AppendVarint(dst, (step-before)<<1|1), n)
		}
		i, before = i+n, step
	}
	return dst
}

// readTimes returns the n times that appendTimes wrote, in the memory of dst.
func readTimes(r *codec.Reader, dst []int64, n int) []int64 {
	time, step := int64(r.Int(model.MaxTime)), int64(0)
	for dst = append(dst[:0], time); len(dst) < n; {
		code, repeats := r.Varint(), 1
		if code&1 != 0 {
			repeats = r.Int(min(n-len(dst), model.Day))
		}
		step += code >> 1
		if r.Err() != nil || step < 1 || step > model.Day || time+step*int64(repeats)-dst[0] >= model.Day {
			r.Fail()
			break
		}
		dst = slices.Grow(dst, repeats)[:len(dst)+repeats]
		time = stepThrough(dst[len(dst)-repeats:], time, step)
	}
	return dst
}

// stepThrough fills dst with the times that follow one, and returns the last.
func stepThrough(dst []int64, time, step int64) int64 {
	for i := 0; i < len(dst)-3; i, time = i+4, time+4*step {
		four := (*[4]int64)(dst[i : i+4])
		four[0], four[1], four[2], four[3] = time+step, time+2*step, time+3*step, time+4*step
	}
	for i := len(dst) &^ 3; i < len(dst); i++ {
		time += step
		dst[i] = time
	}
	return time
}

// hoursOf cuts rising times at each full hour, in the memory of dst.
func hoursOf(dst []Stretch, times []int64) []Stretch {
	dst = dst[:0]
	for from, n := 0, 1; from < len(times); from += n {
		rest, end := times[from:], model.Floor(times[from], model.Hour)+model.Hour
		if n >= len(rest) || rest[n-1] >= end || rest[n] < end { // most hours have as many as the one before
			n, _ = slices.BinarySearch(rest, end)
		}
		dst = append(dst, Stretch{from, from + n})
	}
	return dst
}
