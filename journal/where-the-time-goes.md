# Where the time goes at full size

**The question.** With all 52 billion readings on six separate machines, with TLS, in a storm with a node down: how far is each phase and each class of question from the hardware's limit, what do the nodes do meanwhile, and why are the last ones last?

One host cannot say. It has disk for half the archive, its nodes share one disk and no network, and six nodes leave it too few cores to check 1,750 answers a second. The smallest cluster that can is six machines for the nodes, three that ask, and one for the sources.
