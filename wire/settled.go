package wire

import (
	"net/url"
	"strings"
	"sync"
	"time"
)

// Settled is the reply to GET /v1/settled.
type Settled struct {
	// Settled is the time before which all readings of the selection were due.
	Settled int64 `json:"settled"`
}

// ResolveSettled replaces "settled", and such times as "settled-1h", in the parameters from, to and time. It calls settled
// at most once.
func ResolveSettled(v url.Values, settled func() (int64, error)) error {
	var once func() (int64, error)
	for _, name := range []string{"from", "to", "time"} {
		offset, relative := strings.CutPrefix(v.Get(name), "settled")
		if !relative {
			continue
		}
		shift, ok := parseTime("now"+offset, time.UnixMilli(0))
		if !ok {
			return Invalidf("%s: %.60q is not a time: write settled, or such as settled-1h", name, v.Get(name))
		}
		if once == nil {
			once = sync.OnceValues(settled)
		}
		at, err := once()
		if err != nil {
			return err
		}
		v[name][0] = time.UnixMilli(at + shift).UTC().Format(time.RFC3339Nano)
	}
	return nil
}
