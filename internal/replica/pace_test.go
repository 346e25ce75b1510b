package replica

import (
	"testing"
	"time"
)

// settledPace returns the pace after 20 s of giving, during which clients' waits are their usual times some factor.
func settledPace(kind waitKind, factor func(pace int64) float64) (pace int64) {
	var p givingPace
	var given int64
	for step := range 300 {
		wait := 20 * time.Millisecond
		if step >= 100 {
			given += pace / 10
			wait = time.Duration(float64(wait) * factor(pace))
		}
		p.observe(kind, wait)
		pace = p.step(given)
	}
	return pace
}

func TestFilesAreGivenAsFastAsClientsDoNotNotice(t *testing.T) {
	for _, kind := range []waitKind{barrierWait, liveWriteWait} {
		for _, bearable := range []int64{leastGiving, 80 << 20, 400 << 20, 1 << 40} {
			// A delay that is the same at any pace must neither slow the files nor hide their own.
			for _, anyway := range []float64{1, 1.5, 4} {
				pace := settledPace(kind, func(pace int64) float64 {
					if pace > bearable {
						return anyway * 1.5
					}
					return anyway
				})
				if want := min(bearable, mostGiving); pace < max(want*4/5, leastGiving) || pace > want*9/8 {
					t.Errorf("waits are %v times the usual and grow beyond %d MiB/s, and the pace is %d", anyway, bearable>>20, pace>>20)
				}
			}
		}
	}
}

func TestThePaceStaysLowWhereEveryByteDelaysClients(t *testing.T) {
	var p givingPace
	var given, pace int64
	for step := range 1000 {
		wait := 20 * time.Millisecond
		if step >= 100 {
			given += pace / 10
			wait += wait * time.Duration(pace) / leastGiving
		}
		p.observe(liveWriteWait, wait)
		if pace = p.step(given); pace < leastGiving || step > 110 && pace > 2*leastGiving {
			t.Fatalf("the pace is %d MiB/s at step %d", pace>>20, step)
		}
	}
}
