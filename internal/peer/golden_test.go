package peer

import (
	"bufio"
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func TestTheHandshakeAndFramesKeepTheirBytes(t *testing.T) {
	goldentest.Message[failure](t, "failure", 1)
	goldentest.Message[hello](t, "greeting", 5)

	var b bytes.Buffer
	greeting := *goldentest.Full[hello]()
	greeting.Revoked, greeting.Key, greeting.Proof, greeting.Had = false, nil, nil, nil // the sample is older than those fields
	if err := writeHello(&b, greeting); err != nil {
		t.Fatal(err)
	}
	w := bufio.NewWriter(&b)
	split := frame{kindCall, 1 << 40, "method", []byte("two pieces")}
	whole := frame{kindReply, 7, "", []byte("between them")}
	writePiece(w, split, 0, 3)
	writePiece(w, whole, 0, len(whole.payload))
	writePiece(w, split, 3, len(split.payload))
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	r := bufio.NewReader(bytes.NewReader(goldentest.Compare(t, "connection", "3", b.Bytes())))
	if got, err := readHello(r); err != nil || !reflect.DeepEqual(got, greeting) {
		t.Errorf("got %+v, %v", got, err)
	}
	frames := frameReader{r: r, limit: 100}
	for _, want := range []frame{whole, split} {
		if got, err := frames.next(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v, not %+v", got, err, want)
		}
	}
	goldentest.Compare(t, "numbers", "3", fmt.Appendln(nil,
		kindMessage, kindCall, kindCancel, kindReply, kindFailure, int(Live), int(Query), int(Bulk),
		purposeFrames, purposeHeartbeat, purposeStream, purposeIdentify, purposeLive))
}
