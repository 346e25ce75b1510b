package engine

import (
	"encoding/binary"
	"strconv"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/replica/wal"
)

// The protocol's own tests pin a message with every field set.
func TestFramesKeepTheirBytes(t *testing.T) {
	var frame []byte
	e := &Engine{cfg: Config{
		Revision: func() uint64 { return 300 },
		Send:     func(_ string, _ bool, sent []byte) { frame = sent },
	}}
	e.replicas.Store(&roster{})
	e.send("b", true, 200, itemMessage, new(protocol.Message).Append)
	for _, kind := range []byte{itemPullRequest, itemPullReply, itemPullRefusal} {
		e.send("b", true, int(kind), kind, pullItem{id: 1 << 60, life: 1<<50 + 1, data: []byte("data")}.append)
	}
	e.flushOutboxes()
	golden := goldentest.Compare(t, "frame", strconv.Itoa(frameVersion), frame)
	if revision, err := e.Receive("a", golden); revision != 300 || err != nil {
		t.Errorf("got revision %d, %v", revision, err)
	}
	if _, err := e.Receive("a", append(golden, 0, itemPullRefusal+1)); err == nil {
		t.Error("an item of an unknown kind was passed over")
	}
}

func TestLogRecordWithoutAShardIsRefused(t *testing.T) {
	fs := memfs.New()
	log, _, err := wal.Open(fs, "log")
	if err != nil {
		t.Fatal(err)
	}
	log.Append(binary.AppendUvarint(nil, maxShard+1))
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(Config{FS: fs}); err == nil || !strings.Contains(err.Error(), "names no shard") {
		t.Errorf("got %v", err)
	}
}
