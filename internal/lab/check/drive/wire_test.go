package drive

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

func TestOnlyRecentStepsMayBeLeftOut(t *testing.T) {
	now := time.Now().UnixMilli()
	for steps, sound := range map[int]bool{2: true, 30: false} {
		q := &client.Query{From: now - int64(client.Hour), To: now, Step: client.Minute}
		body := fmt.Appendf(nil, `{"infos": ["steps left out at the end: %d. Not due"]}`, steps)
		if err := decode(&record.Event{Kind: record.PromQL, Query: q}, body); (err == nil) != sound {
			t.Errorf("%d steps: %v", steps, err)
		}
	}
}
