package keeper

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Programs of two versions exchange these during an upgrade, and a renamed field would arrive as zero.
func TestMessagesOfTheFirstFeaturesStillDecode(t *testing.T) {
	const node = `{"Name": "n1", "Addr": "a:1", "Zone": "z", "State": "active", "Retention": 1}`
	for into, text := range map[any]string{
		new(introduction): `{"Program": {"Oldest": 1, "Newest": 1}, "Features": 1, "Revision": 2, "Branch": 3}`,
		new(hello):        `{"Node": ` + node + `, "Life": "l", "Disk": "d", "Cluster": "c", "Founders": ["n1"], "Now": 1, "Features": 1}`,
		new(probe):        `{"Starting": true}`,
		new(probeReply): `{"Cluster": "c", "Revision": 2, "Durable": 1, "CaughtUp": true, "Leads": true, "Leader": "n1",
			"Clock": {"Wall": 1, "basis": 2, "time": 1, "lag": 1}}`,
		new(report): `{"ExpiryTime": 1, "Retention": 1, "NoVote": "x", "Revision": 1, "CutOff": true, "Features": 1,
			"Shards": {"0": {"serving": true, "generation": 1, "copied": true, "progress": 1}}}`,
		new(request): `{"Declare": {"machines": []}, "Join": {"Node": ` + node + `, "Life": "l"}, "SetState": ` + node + `,
			"AddToken": {"Name": "t", "Hash": [1], "Role": "write", "Sites": ["s"], "Created": 1}, "RevokeToken": "t",
			"SetRetention": {"Retention": 1, "Confirmed": true}, "RecallHorizon": 1, "By": [1], "Relay": true}`,
		new(outcome):            `{"Revision": 2, "Version": 1}`,
		new([]catalog.Extremes): `[{"Source": 1, "Least": 1, "Greatest": 2}]`,
	} {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(into); err != nil {
			t.Errorf("%T: %v", into, err)
		}
	}
}
