package backup

import (
	"bytes"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// The stream jobs ends at day 1, and resumes there in a term that is planned for day 3.
func TestAStreamThatResumedAheadOfAnOvertakenPlanIsRestored(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	m := hourly("n1", "ayr", new(day(0)), 64)
	m.Streams["other"] = m.Streams["jobs"]
	old.declare(m)
	old.write("n1", 0, 0, 1)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {End: new(day(1))}}})
	resumed := m.Streams["jobs"]
	resumed.Since = new(day(1))
	old.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(3)), Streams: map[string]client.Stream{"jobs": resumed}})
	old.write("n1", 0, 1, 2)
	file := old.backUpOn(2)

	again := hourly("n1", "ayr", new(day(2)), 64)
	again.Labels = map[string]string{"rack": "b"}
	fresh.declare(again)
	fresh.write("n1", 2, 2, 3)
	for range 2 {
		restored, err := Options{Merge: true, OneMachine: []string{"n1"}}.Restore(t.Context(), fresh.Client, bytes.NewReader(file), quietly)
		if err != nil || restored.Saved != 48 {
			t.Errorf("restored %+v: %v", restored, err)
		}
	}
	vouch(t, fresh.Client)
	fresh.expect("", 0, once)
	fresh.expect(`rack=""`, 1, once)
	fresh.expect(`rack="b"`, 2, once)
}
