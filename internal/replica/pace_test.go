package replica

import (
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
			if want := min(max(bearable, leastGiving), mostGiving); pace < want*4/5 || pace > want*9/8 {
				t.Errorf("waits grow beyond %d MiB/s, and the pace is %d", bearable>>20, pace>>20)
			}
		}
	}
}
