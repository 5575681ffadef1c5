# Certificates from a backup did harm in silence

**Found by** an independent test of the operator's tools.

**A reload took a revoked certificate.** A node's files came back from before a rotation. It went only by the `ca.pem` among them, and could then make no new link. A move that needed one never ended, which was not traced.
Nodes and members now also check against the revocations that they know. Test: `security::certificates::and_files_from_before_the_certificates_revocation`.

**A revocation spared a node.** The authority's directory came back from before the node's renewal, so `certs --revoke` missed its certificate. It cannot know of that.
`kill --from`, the next step, now tries a handshake with the node, and says if that still succeeds. Test: `security::stolen::that_says_if_the_nodes_certificate_still_holds`.

**Two more** were leads of that test. `events` never said that a node had refused the administrator's key, and now warns (`security::stolen::an_administrators_key_manages_other_nodes_until_it_is_revoked`).
By reading, `certs` replaced `ca.key` and the register without `fsync`, which it now calls. No test cuts the power.

**Cost.** `kill --from` waits up to 2 s for that node.
