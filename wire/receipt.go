package wire

import (
	"strconv"
	"strings"
)

// ReceiptHeader carries a [Receipt]: in the reply that acknowledges a write or a declaration, and in the
// producer's later writes and declarations.
const ReceiptHeader = "Lacuna-Receipt"

// Receipt is an archive's signed word on how far its inventory had come. Nodes that were all put back on old disks
// can tell so only from a receipt, and then stop answering. A producer keeps one, also over its own restarts.
// Nodes ignore a receipt that is empty, garbled or another archive's.
//
// Its text is the series, the revision, its branch, the last break and the archive's proof, joined by dots.
type Receipt string

// MaxReceipt is the most bytes that a receipt has.
const MaxReceipt = 200

// Series names the history that a receipt belongs to. If an acknowledgement's series is not that of the receipt which
// was sent, the archive is another, or has gone on from old disks. It may then lack what it had acknowledged.
func (r Receipt) Series() string {
	series, _, _ := strings.Cut(string(r), ".")
	return series
}

// Revision returns the revision of the inventory that a receipt names, or 0.
func (r Receipt) Revision() uint64 {
	_, rest, _ := strings.Cut(string(r), ".")
	digits, _, _ := strings.Cut(rest, ".")
	revision, _ := strconv.ParseUint(digits, 10, 64)
	return revision
}

// Break returns the last time at which the archive's disks may have lost something, as when all nodes were rebooted, or 0.
func (r Receipt) Break() (unixMilli int64) {
	if fields := strings.Split(string(r), "."); len(fields) > 3 {
		unixMilli, _ = strconv.ParseInt(fields[3], 10, 64)
	}
	return unixMilli
}

// Next returns the receipt that the holder of r keeps, once a request that carried sent is acknowledged with got.
// It changes only when the inventory does, so it need not be saved after each write.
func (r Receipt) Next(sent, got Receipt) Receipt {
	switch {
	case got == "" || len(got) > MaxReceipt:
		return r
	case got.Series() == r.Series() && got.Revision() > r.Revision():
		return got
	case sent == r && (got.Series() != r.Series() || got.Revision() < r.Revision()): // the archive has seen r, and disowns it
		return got
	}
	return r
}
