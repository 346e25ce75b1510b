package wire

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestAStreamRefusesALengthOfZero(t *testing.T) {
	for _, field := range []string{"period", "hold", "interval"} {
		var s Stream
		err := json.Unmarshal([]byte(`{"`+field+`": "0s"}`), &s)
		if err == nil || !strings.Contains(err.Error(), field+" is zero") {
			t.Errorf("%s: got %v", field, err)
		}
	}
	var s Stream
	if err := json.Unmarshal([]byte(`{"hold": "1m", "interval": null}`), &s); err != nil || s != (Stream{Hold: Minute}) {
		t.Errorf("got %+v, %v", s, err)
	}
	if json.Unmarshal([]byte(`{"hodl": "1m"}`), &s, json.RejectUnknownMembers(true)) == nil {
		t.Error("an unknown field passed")
	}
}
