package inventory

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// Receipt says that a revision was acknowledged, and so must be in the history of every node that answers.
type Receipt struct {
	Revision, Branch uint64
	// Unbroken is the time, in Unix milliseconds, since which its giver had run on disks that lost nothing. Of two
	// histories, the one for which that is later began on copies of the other's disks.
	Unbroken uint64
}

const receiptLayout = "%d.%x.%d"

// mac is short of a whole hash, and as hard to guess as the key.
func (s *Snapshot) mac(text string) string {
	h := hmac.New(sha256.New, []byte(s.ReceiptKey))
	h.Write([]byte(text))
	return hex.EncodeToString(h.Sum(nil)[:16])
}

// ReceiptSeries is the public name of the key with which receipts are signed.
func (s *Snapshot) ReceiptSeries() string { return s.mac("series")[:12] }

// Sign returns the receipt for a revision of this snapshot's history, or "" if the cluster gives none.
func (s *Snapshot) Sign(revision, unbroken uint64) wire.Receipt {
	branch, known := s.branchAt(revision)
	if s.ReceiptKey == "" || revision == 0 || !known {
		return ""
	}
	text := s.ReceiptSeries() + "." + fmt.Sprintf(receiptLayout, revision, branch, unbroken)
	return wire.Receipt(text + "." + s.mac(text))
}

// Verify reads a receipt that was signed with this snapshot's key. Any other text means nothing.
func (s *Snapshot) Verify(text wire.Receipt) (r Receipt, signed bool) {
	at := strings.LastIndexByte(string(text), '.')
	if s.ReceiptKey == "" || at < 0 || len(text) > wire.MaxReceipt || !hmac.Equal([]byte(text[at+1:]), []byte(s.mac(string(text[:at])))) {
		return r, false
	}
	_, fields, _ := strings.Cut(string(text[:at]), ".")
	_, err := fmt.Sscanf(fields, receiptLayout, &r.Revision, &r.Branch, &r.Unbroken)
	return r, err == nil
}

// Honours tells whether this snapshot's history has the revision of a receipt.
func (s *Snapshot) Honours(r Receipt) bool {
	return r.Revision <= s.Revision && !s.Contradicts(r.Revision, r.Branch)
}
