# Certificates from a backup did harm in silence

**Found by** an independent test of the operator's tools.

**A reload took a revoked certificate.** A node's files came back from before a rotation. It went only by the `ca.pem` among them, and could then make no new link. A move that needed one never ended, which was not traced.
Nodes and members now also check against the revocations that they know. Test: `security::certificates::and_files_from_before_the_certificates_revocation`.

**A revocation spared a node.** The authority's directory came back from before the node's renewal, so `certs --revoke` missed its certificate. It cannot know of that.
`kill --from`, the next step, now tries a handshake with the node, and says if that still succeeds. Test: `security::stolen::that_says_if_the_nodes_certificate_still_holds`.

**Cost.** `kill --from` waits up to 2 s for that node.
