# Six machines, with the final code

## The question

[On separate machines](separate-machines.md), half of the wide level questions were refused at 700 a second, and every goal for the agents' return was missed. Questions have since become cheaper.
**Do six machines with TLS now answer 700 level and 400 `over` questions a second through the storm, and do 40,000 agents return within their goals?**

One host of 32 cores cannot say. Six nodes leave it eight cores for the askers and the agents, whose own handshakes take longer than the goal there, and its nodes share one disk and no network.
The smallest cluster that can is six machines for the nodes, a few that ask, and a few for the sources.
