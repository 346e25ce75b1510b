package wire

// Cluster is the reply to GET /v1/cluster.
type Cluster struct {
	Nodes  []Node  `json:"nodes"`
	Shards []Shard `json:"shards"`
	// Horizon is the beginning of the oldest kept day; zero if nothing expires.
	Horizon int64 `json:"horizon,omitempty"`
	// Retention is how long readings are kept: a duration, or "forever".
	Retention string `json:"retention,omitempty"`
	// Retentions has those that are set for the streams of one name. That of a target begins with [TargetPrefix].
	Retentions map[string]string `json:"retentions,omitempty"`
	Horizons   Horizons          `json:"horizons,omitempty"`
	// Warnings is what an operator should act on, such as a jump of the clocks.
	Warnings []string `json:"warnings,omitempty"`
	// Forgotten is the kept time, in order, whose machines had expired before a restored backup was
	// made. Questions about it are refused as expired, unless they name machines that are known.
	Forgotten []Span `json:"forgotten,omitempty"`
	// Unconfirmed is the kept time, in order, of which a restored backup may lack machines and retractions that
	// were declared after it. Questions about it are refused as expired too.
	Unconfirmed []Span  `json:"unconfirmed,omitempty"`
	Lineage     Lineage `json:"lineage,omitzero"`
	// Series and Break are those of a [Receipt]. While both stay the same, the archive has not gone back to old disks.
	Series string `json:"series,omitempty"`
	Break  int64  `json:"break,omitzero"`
	// Waits has the sites whose producers wait for a restore.
	Waits []Wait `json:"waits,omitempty"`
	// Refused has the readings that producers could not declare.
	Refused []Refused `json:"refused,omitempty"`
	// Unheard counts the machines with [Machine.Unheard].
	Unheard int `json:"unheard,omitzero"`
	// FormerHolds says that the archive keeps [Stream.FormerHold] and [Machine.Unaware]. It does not while some node
	// runs a release without them.
	FormerHolds bool `json:"former_holds,omitzero"`
	// Corrections says that the archive keeps [Machine.Corrections], and that no pause is trusted only because a term with
	// a longer hold has expired; see [Pauses]. It does not until its upgrade has ended.
	Corrections bool `json:"corrections,omitzero"`
	// CellLabel names the label that chooses a machine's cell, if the cluster is divided into Cells.
	CellLabel string     `json:"cell_label,omitempty"`
	Cells     []NodeCell `json:"cells,omitempty"`
}

// NodeCell is a group of nodes with shards of its own.
type NodeCell struct {
	ID       int      `json:"id"`
	Nodes    []string `json:"nodes"`
	Shards   int      `json:"shards"`
	Machines int      `json:"machines"`
	// Regions is the values of the cell label that it holds, in whole or in part.
	Regions []string `json:"regions"`
	// Load is how much of their cores its running nodes used over ten recent seconds, in percent.
	Load int `json:"load"`
}

// Spread is the body of POST /v1/cells. It gives a region a number of cells.
type Spread struct {
	Region string `json:"region"`
	Cells  int    `json:"cells"`
}

// Node is one archive process, as the node that was asked sees it.
type Node struct {
	Name  string `json:"name"`
	State string `json:"state"`
	Zone  string `json:"zone,omitempty"`
	// Reason says what a node that is not ready waits for.
	Reason string `json:"reason,omitempty"`
	// Version is that of its program.
	Version string `json:"version,omitempty"`
	// Bytes is the size of the node's shards on disk.
	Bytes int64 `json:"bytes,omitempty"`
	// Unconverted is how much of that is in an earlier format, which slows questions until it is converted.
	Unconverted int64 `json:"unconverted,omitempty"`
	// Free is the bytes that are left on its disk.
	Free *int64 `json:"free,omitempty"`
	// DaysLeft is how many whole days that lasts, if the disk is filling. The rate is known an hour after the node's start.
	DaysLeft *int64 `json:"days_left,omitempty"`
}

// Shard is a share of the machines, kept by three nodes.
type Shard struct {
	ID       int      `json:"id"`
	Sites    []string `json:"sites"`
	Replicas []string `json:"replicas"`
	// Short names the replicas that are absent or behind at the moment.
	Short []string `json:"short,omitempty"`
	// Stopped says that no two replicas serve and hear each other, so the shard refuses requests.
	Stopped bool `json:"stopped,omitempty"`
	// Move is set while a replica is being moved to another node.
	Move *Move `json:"move,omitempty"`
}

// Move is the copying of a shard to a node that will then take over one replica.
type Move struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Progress runs from 0 to 1.
	Progress float64 `json:"progress"`
}

// Lineage says whose history an archive holds, so that a restore can tell the right archive from a wrong one.
type Lineage struct {
	ID string `json:"id"`
	// RestoredFrom has the ids of the archives whose history was restored into this one.
	RestoredFrom []string `json:"restored_from,omitempty"`
	// FirstDeclared is when its first machine was declared: 0 if none has been, and 1 if that was not recorded.
	FirstDeclared int64 `json:"first_declared,omitzero"`
	// Histories says what restored backups have covered. One has no spans until all its machines are declared.
	Histories []Coverage `json:"histories,omitempty"`
}
