# A key for each node

## The problem

All nodes shared one `node.pem`, so a machine that was removed, and perhaps sold, could join again and read or change everything.
The only cure was to change the CA, in three rounds that reach every client. [The first design](credentials.md) knew this, and accepted it.

## The options

These were settled by argument. A handshake costs the same in all of them.

| option | for | against |
|---|---|---|
| Each node makes a key in its data folder, and the shared file only enrols it | Setting up stays as it was | After the first removal, a node on an empty disk needs an operator. It needs a second proof of identity in the greeting |
| Certificates by name, revoked by serial number | A name can be used again | The cluster must have seen every renewal. A copy that was issued and never shown stays valid |
| The same, revoked if issued before the removal | So too | It compares the operator's clock with the cluster's. One that is ahead leaves the key valid, and nobody is told |
| **Certificates by name, and the name is revoked** | No clock and no list of serials. Every renewal goes with it | A machine that returns needs a new name |

`lacuna init` without `--node` still makes a shared file, since set-up scripts rely on that. A removal then closes the shared key to newcomers,
and each node that still has it warns until it gets its own. Refusing the plain command would have been safer, and would have broken those scripts.

## What it needed besides

- **A removed node must hear of its removal.** It used to learn that from the inventory, which peers now keep from it. So connections last two more seconds, and a later refusal says that the key is revoked.
- **The kind of key is in the inventory.** Otherwise a shared file would pose as a member for ever. A node reports it once it is ready. Reporting it during the start would have made that wait for a leader.
- **Clients check no revocation.** They would need a list from the very nodes that they are to verify. That stays a stated limit.
