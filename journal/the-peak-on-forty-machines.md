# The peak on forty machines, over datagrams

**The question.** Over TCP, `tessel-peak.toml` on 40 machines lost streams by the ten thousand with no fault. One machine cannot show whether that is cured: it has too few cores for 2,000 nodes,
and its one queue is not like forty links that fill apart. So: does the peak open within 20 s and break no promise on 40 machines of 4 cores, calm, and through one machine's loss of power and another's partition?
That is the size at which it failed, and the load took 37 to 53 cores there besides what the tunnels between the machines took.
