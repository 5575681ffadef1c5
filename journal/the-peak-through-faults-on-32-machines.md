# The peak through faults, on 32 machines

**The questions.** Does the whole peak pass through a power cut and a partition with no living node given up and no late error?
When one machine loses 60% of its CPU for 10 s, in the load and again as the streams close, does it get more packets than with its cores, and how soon do its streams flow again?

One machine cannot answer either: its 2,000 nodes share one scheduler and no network, and the peak leaves it no cores for a fault. The harm to a slow machine is a sum over all its peers, so a smaller cluster would shrink what is in doubt.
