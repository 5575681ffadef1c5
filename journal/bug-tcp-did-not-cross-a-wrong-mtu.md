# TCP between nodes did not cross a wrong MTU

Status: partly fixed

**How it showed.** Independent tests of the transport and of the core, on real nodes, dropped packets above a size in silence. At 1,400 bytes, no stage and no state of over 1 MiB could be moved across that path,
and a sharer on a node without UDP was lost. At 1,060 bytes a plain stream was.

**Cause.** Only datagrams shrank. A link that had shrunk stayed direct, so its tunnels took that path too, and their full segments vanished. So did those of a link over TCP.

| option | why not |
| --- | --- |
| Small segments after a stall | A move would first freeze its program for 4 s, and fail. |
| The kernel's own probing | It is a setting of the whole network namespace. |
| **Always small segments** | Chosen. Segmentation in the kernel or the card hides most of the cost. |

**Fix.** Every TCP connection between nodes sends packets of 1,024 bytes at most, and so do the knocks that test its path. Under an MTU of 1,060 a link now goes over to TCP.

A move's tunnel has since become [the exception](moving-by-twin.md#large-packets-for-a-moves-tunnel).

**Cost.** Headers take about 2% more of an Ethernet link, by arithmetic. On loopback, on a busy machine, eight moves of a stage of 400 MiB took 0.82 to 1.18 s before, and 0.88 to 1.07 s after. Jumbo frames were not tried.

**Test.** `networks::nor_does_a_wrong_mtu_where_links_or_tunnels_use_tcp`.

**Still open.** A link's smallest datagrams have 1,024 bytes without their seal and headers, so an MTU just above that loses streams if TCP is filtered too.
`networks::known_issue_without_tcp_an_mtu_of_1060_loses_a_stream` expects that.
