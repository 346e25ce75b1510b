package points

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

type counted struct{ bytes, most int64 }

func (c *counted) Shrink(n int64) { c.bytes -= n }

func (c *counted) TryGrow(n int64) error {
	c.bytes += n
	c.most = max(c.most, c.bytes)
	return nil
}

func TestAListThatIsCutGivesItsFirstRowsInLittleMemory(t *testing.T) {
	q, memory := &Question{Function: Labels, MaxRows: 4, Cuts: true}, new(counted)
	var replies [][]byte
	for replica := range 2 {
		w := Worker{turn: turn{Job: (&Team{Questions: []*Question{q}, Memory: memory}).NewJob(0, q, nil)}}
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(5000) {
			if err := w.meet(appendText(appendText(nil, "id"), fmt.Sprint(2*i+replica))); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.writeList(); err != nil {
			t.Fatal(err)
		}
		replies = append(replies, w.out)
	}
	rows, err := q.Rows(replies, memory.TryGrow)
	var got []string
	for _, row := range rows {
		set, _ := row.Labels(new(labels.ScratchBuilder))
		got = append(got, set.Get("id"))
	}
	if err != nil || fmt.Sprint(got) != "[0 1 10 100]" || memory.most > 32*RowBytes {
		t.Errorf("got %v and %v, in %d bytes", got, err, memory.most)
	}
}
