package replica

import (
	"cmp"
	"testing"
	"time"
)

func TestFilesAreGivenAsFastAsClientsDoNotNotice(t *testing.T) {
	const usual = 20 * time.Millisecond
	for _, kind := range []waitKind{barrierWait, liveWriteWait} {
		for _, bearable := range []int64{0, 80 << 20, 400 << 20, 1 << 40} {
			var p givingPace
			var given, pace int64
			for step := range 300 {
				wait := usual
				if step >= 100 {
					given += pace / 10
					if pace > bearable {
						wait = usual * 3 / 2
					}
				}
				p.observe(kind, wait)
				pace = p.step(given)
			}
			// Waits that have grown at any pace are not the files' doing.
			if want := min(cmp.Or(bearable, mostGiving), mostGiving); pace < want*4/5 || pace > want*9/8 {
				t.Errorf("waits grow beyond %d MiB/s, and the pace is %d", bearable>>20, pace>>20)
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
		if pace = p.step(given); step > 110 && pace > 2*leastGiving {
			t.Fatalf("the pace is %d MiB/s at step %d", pace>>20, step)
		}
	}
}
