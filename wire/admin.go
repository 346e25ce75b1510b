package wire

// Token describes a credential. Its Role is "read", "write" or "admin".
type Token struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Sites are those that the token is limited to. A write token needs some, and a read token may have some.
	Sites   []string `json:"sites,omitzero"`
	Created int64    `json:"created,omitempty"`
	// Expires is when the token stops working. Zero means never.
	Expires int64 `json:"expires,omitempty"`
	// Secret is what clients send. Only the reply to its creation has it.
	Secret string `json:"secret,omitempty"`
	// Hash is the SHA-256 of the secret, in hexadecimal. Only backups and restores use it.
	Hash string `json:"hash,omitempty"`
}

// Tokens is the reply to GET /v1/tokens.
type Tokens struct {
	Tokens []Token `json:"tokens"`
	// Revoked has those that the archive remembers, if hashes were asked for.
	Revoked []Token `json:"revoked,omitempty"`
}

// Ticket is the reply to GET /v1/ticket.
type Ticket struct {
	// Ticket is for one change by an administrator. There is none until all nodes are upgraded.
	Ticket string `json:"ticket,omitempty"`
}

// Member is a node as the inventory has it.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// State is "active", "draining" or "leaving".
	State string `json:"state"`
	// Voter says that the node votes on changes to the inventory.
	Voter bool `json:"voter"`
	// Replicas counts the shards in which it has a seat, and Moving those that it is taking
	// in or has yet to let go of.
	Replicas int `json:"replicas"`
	Moving   int `json:"moving"`
}

// Members is the reply to GET and POST /v1/nodes.
type Members struct {
	Nodes []Member `json:"nodes"`
}

// MemberState is the body of POST /v1/nodes.
type MemberState struct {
	Name  string `json:"name"`
	State string `json:"state"`
}
