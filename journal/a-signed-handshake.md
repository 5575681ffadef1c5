# A signed handshake: one product a side, for four

**Problem.** First contacts were most of the peak's opening. In a profile of the whole peak on 30 cores, the opening took 34 s, and these cores were theirs:

| on each side of a pair | cores of 29.9 |
| --- | --: |
| Four X25519 products, for Noise's pattern IK | 4.5 |
| Two checks of a signature: the authority's on the certificate, and the certificate's on the run's key | 2.9 |
| Two public keys, one of them the static key's, which `snow` made anew each time | 0.65 |
| A socket, made and closed to read the route's MTU | 0.65 |
| About fifty hashes, each with two allocations | 0.4 |

Under the load they took about 1.3 cores. By the workload, the opening draws about 720,000 pairs, of which some 600,000 differ: a pipeline of five stages joins its launcher's node to four, and those in three more pairs.
Few meet again within a run, so nothing that is remembered of a pair helps the peak.

## The least

[SECURITY.md](../SECURITY.md) promises that keys stolen later reveal no channel, and that a key which the arbiter lists falsely opens nothing.

- The first needs one product of two keys that are then erased.
- The second needs each side to check the authority's signature on the other's certificate itself.
- It also needs proof that the other has the certificate's key. That is one more signature, or one more product.

So the least with these primitives is one product and two checks, or two products and one check. That is what TLS 1.3 costs.

## Options

Only the last was built. The costs are in products, by the profile above: a check is 1.3, and a public key or a signature 0.3.

| option | cost | why not |
| --- | --: | --- |
| IK, as it was | 7.2 | |
| IK, with the static keys' product shared with the heartbeats and remembered | 6.9 | Most pairs meet once, and never probe each other. |
| NK, with the dialler's signature | 5.2 | The second product only hides the hello from members, who know what is in it. |
| NNpsk0, keyed by the static keys' product | 4.9 | Whoever has read one node's memory could pass for any node towards it. |
| Keys that serve a whole run, or many seconds, signed once | 3.6 | A key that is stolen later reveals closed channels. |
| The arbiter, or other nodes, vouch for the certificate or the key | 1.6 | The arbiter's key could start programs, or a stolen node hide behind another's name. |
| The certificate's key as the static key, mapped to X25519 | 3.6 | AWS-LC lacks the map, and it fits only Ed25519's certificates. |
| Resumption, for a pair that meets again | 1.3 then | It needs a secret for every pair that has ever met, and gains under a tenth of the peak's contacts. A cluster that has run for an hour would gain more. |
| **NNpsk0, and each side signs the handshake's hash** | **4.2** | Chosen. |

One round trip was already the least, since the dialler may send nothing before it has checked the answerer.

## The argument

```
dialler   → ids, e, sealed(certificate, serial, entry, epoch), signature(hash so far)
answerer  ← e, ee, sealed(certificate, serial), signature(hash of all)
```

It is the signed Diffie-Hellman of ISO/IEC 9798-3, in which each side signs the keys that it has seen and both identities, with a serial number in place of the third message. Noise supplies the hash and the keys, and `snow` and AWS-LC all the code.

- **Authentication.** The hash covers the version, the channel's id, both nodes' ids, the ephemeral keys and the sealed certificates. So a signature fits one handshake between two runs, and nobody can put a key or a certificate of their own under it.
  The two roles sign different words, and neither is what TLS or a pass signs. Each side checks the chain, the name, the date and the revocations as before. A link by TLS has always rested on just this: the certificate's key, and the name that the roster gives the id.
- **A stolen node.** Its key signs only for its own name, and does not let the thief pass for another node towards it. Under IK a thief who had a run's static key could use any later certificate of that run. Now each handshake needs the key of the certificate that it shows.
- **The arbiter** can list a false key. The true node then cannot read the hello. The arbiter can, as it could under IK, but the hash covers the pre-shared key, so it cannot pass the hello on, and it has no certificate with which to answer.
- **Forward secrecy.** A channel's keys need the product of its two ephemeral keys.
- **Replay.** A hello's serial number is under its signature, and is spent as before. A welcome's signature covers the dialler's fresh key.
- **Secrecy of the hello.** The pre-shared key is the answerer's key in the roster, which never crosses the network unsealed. So the network reads no more than before, but for the two signatures, whose hashes it cannot compute.
  No hello is sent to an entry that has no key.
- **Floods.** A hello from outside now fails before any work on the curve. Under IK it cost one product. The answerer signs only after the dialler has proved itself.

**What it gives up.** Whoever has or had the roster, and can also tap the network, can read a hello's payload: the dialler's certificate, its entry in the roster, the pair's epoch, a serial number and an MTU. Anyone gets that certificate by calling the node's TCP port. No byte of a stream is ever in a hello.
And whoever sees a welcome can spoil that one attempt by racing it with a copy whose signature is damaged. The dial goes on with a fresh handshake, as it does if they drop it.
To seal the signature would mend that, but `snow` draws the ephemeral key only as it seals.

A key of RSA signs slowly, and now signs for each channel. Its chain is mostly too long for a hello anyway, and `driftline certs` makes none.

## Upgrades

A hello names its version, and is answered in it. While a cluster speaks protocol 50 the handshake is IK, which is as safe as it was, so nothing is gained by forcing it. Delete that a release later.

## Each change

The opening of 6,000 pipelines of five stages on 300 nodes and four cores, which makes about 28,000 first contacts. The builds had no profile and no LTO, and took turns on three seeds. Compilers ran on the machine's other cores.

| | opening, s |
| --- | --- |
| Before | 12.9; 12.7; 12.7 |
| The signed handshake, with each hash taken in one call | 11.3; 12.7; 10.5 |
| And one socket for all routes | 11.7; 10.6; 10.6 |

Those runs do not resolve the socket. By the profiles, a lookup took 0.57 of a product's time before, and takes 0.17 now.
In one run each of 8,000 pipelines on 520 nodes, the opening fell from 27.8 to 22.7 s with the handshake alone, and the products' inner loop from 11.9 to 3.9 core-seconds.

The routes' socket is disconnected after each lookup. Otherwise every node would hold one more port, which another node on its machine may be about to bind.

**A channel no longer keeps the peer's chain,** but each certificate's serial number and date, and which authority the chain leads to. Those are all that can end it. In the heap of one node with 252 channels, the chains took 97 KiB and these take 16,
and the slots grew by 8 KiB. At the peak's 600 channels a node, that should be 0.35 GiB of 17.5. A revocation also used to have each node check the authority's signature once for every link, in one turn of its loop.

## What stands in the way

**The opening is not halved.** These changes take about a sixth of its work away, and a handshake is now 30% of the rest.

- The two checks are half of a handshake. `ed25519-dalek` 3.0 takes as long for one as AWS-LC, 44 µs on a busy machine. Built for AVX-512 IFMA it takes 26, but that is chosen at compile time, and would be a second library. It was not adopted.
  An authority that signed many certificates under one hash tree would remove one check, and needs a new kind of certificate.
- **Most of the opening is its moves.** Each stage that is started on another node takes 14.7 packets on a calm cluster and 16.8 in the opening, where a first contact takes 2.2. Counters in the packet filter showed that. My guess had been that repeats were most of them, and they are an eighth.
- Fewer pairs would take a launcher that hands a pipeline on from stage to stage, which makes each launch slower.
- A channel's slot takes 900 bytes, and a member's entry in the roster about 330 on every node. Neither was worked on.
