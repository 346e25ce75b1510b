package wire

import (
	"math"
	"net/url"
	"strconv"
	"strings"
)

// Tolerance is how far apart bounds may lie, and be good enough.
type Tolerance struct {
	width float64
	// percent makes the width a share of the bound that is nearer to zero.
	percent bool
}

// ParseTolerance reads a width such as 5, or a share such as 1%. Its error is of type *[Error].
func ParseTolerance(text string) (Tolerance, error) {
	number, percent := strings.CutSuffix(strings.TrimSpace(text), "%")
	width, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !(width >= 0) || math.IsInf(width, 1) {
		return Tolerance{}, Invalidf("tolerance is %.60q: give how far apart the bounds may lie, such as 5 or 1%% (in an address, 1%%25)", text)
	}
	return Tolerance{width, percent}, nil
}

// Allows tells whether bounds are good enough. So are then all that lie within them, and those of no value, which are NaN.
func (t Tolerance) Allows(lower, upper float64) bool {
	switch {
	case !(lower < upper):
		return true
	case math.IsInf(upper-lower, 1):
		return false
	case t.percent:
		return upper-lower <= max(lower, -upper, 0)*t.width/100
	}
	return upper-lower <= t.width
}

// MaxWait is the longest that a question may wait.
const MaxWait = 10 * Minute

// Waited says why a question that may wait has returned, and after how long at the node that answered.
type Waited struct {
	Reason string   `json:"reason"`
	For    Duration `json:"for"`
}

// Values of [Waited.Reason]. An answer has the first that holds.
const (
	// WaitedComplete is for a question, and WaitedExact for an expression.
	WaitedComplete, WaitedExact = "complete", "exact"
	// WaitedGoodEnough says that every cell is within the tolerance.
	WaitedGoodEnough = "good_enough"
	// WaitedDecided says of an expression that chooses series, and has no tolerance, that no late reading can change its choice.
	WaitedDecided = "decided"
	// WaitedGivenUp says that no reading is still expected that could change the answer.
	WaitedGivenUp = "given_up"
	// WaitedTimeout says that the time ran out.
	WaitedTimeout = "timeout"
)

// Met tells whether the answer is what was waited for.
func (w *Waited) Met() bool { return w.Reason != WaitedGivenUp && w.Reason != WaitedTimeout }

func setGoal(v url.Values, tolerance string, wait Duration) {
	setUnlessEmpty(v, "tolerance", tolerance)
	if wait != 0 {
		v.Set("wait", wait.String())
	}
}

// parseGoal reads the parameters tolerance and wait.
func parseGoal(v url.Values) (tolerance string, wait Duration, err error) {
	tolerance = v.Get("tolerance")
	if tolerance != "" {
		_, err = ParseTolerance(tolerance)
	}
	if err != nil || v.Get("wait") == "" {
		return tolerance, 0, err
	}
	wait, err = ParseDuration(v.Get("wait"))
	switch {
	case err != nil:
		return "", 0, Invalidf("wait: %v", err)
	case wait > MaxWait:
		return "", 0, Invalidf("wait is %s, limit %s: ask again when that has run out", wait, MaxWait)
	}
	return tolerance, max(wait, Millisecond), nil // 0 stands for a question that does not wait
}
