package query

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
)

func TestALaggingHomeIsRelievedOfSomeShardsForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, r := foundedOn(96), newRouter("n1", func(string) bool { return true }, new(gauge.Gauge))
		kept := func(whole time.Duration) (n int) {
			v := r.survey(map[int]time.Duration{0: whole}, nil)
			for i, shard := range shards {
				switch home := v.home(&shards[i]); {
				case home == "n7":
					n++
				case home != shard.Seats[0].Node && (shard.Seats[0].Node != "n7" || home != shard.Seats[1].Node):
					t.Errorf("%+v goes to %s", shard, home)
				}
			}
			return n
		}
		r.noteLag("n7", homePatience)
		if n := kept(time.Second); n != 12 {
			t.Errorf("a little late, the node keeps %d of its 12 shards", n)
		}
		r.noteLag("n7", 3*time.Second)
		if wide, small := kept(time.Second), kept(smallQuestion); wide < 4 || wide > 8 || small != 12 {
			t.Errorf("it keeps %d shards of a wide question and %d of a small one, want about 6, and 12", wide, small)
		}
		time.Sleep(5 * lagHalfLife)
		if n := kept(time.Second); n != 12 {
			t.Errorf("later it has %d of its 12 shards", n)
		}
	})
}
