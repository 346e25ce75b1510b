package bench

import (
	"testing"

	"github.com/lacuna-archive/lacuna/e2e/e2etest"
)

func TestTheWholeHeadlineAndAnOverloadShareOneLoad(t *testing.T) {
	t.Parallel()
	flags := " --port 0 --cores 0 --memory 0 --data " + t.TempDir()
	e2etest.ExpectOutput(t, "bench full --nodes 3 --machines 60 --days 5 --mix levels --count 20 --level-rate 40 --standing-rate 40 --duration 6s --warmup 0s"+flags,
		`(?s)n2 is killed at \d+ s and starts cold.*A TRIAL.*\nfull trial=1 nodes=3 bytes=\d\S* totalling=\d\S* levels_cpu=\S+ .*levels_cold=\S+ `+
			`levels_offered=40 .*levels_light=\S+ .*levels_memory=0\.\d+ .*levels_relayed_cpu=.*levels_terms_times=.*levels_floats_p99=\d.*`+
			`levels_scattered_ns=.* standing_offered=40 .*standing_rule=\S+ .* wrong=0\n$`)
	e2etest.ExpectOutput(t, "bench overload --capacity 10 --duration 1s"+flags,
		`(?s)^60 machines for 5 days on 3 nodes.* 10× .*checked \d{3} answers.*\noverload trial=1 nodes=3 capacity=10 .* greedy_p99=\S+ prompt5=.* recovery=\S+ .* wrong=0\n$`)
}
