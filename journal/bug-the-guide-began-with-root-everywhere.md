# The guide to deployment began with root everywhere

Status: fixed

**Found by** a review of the defaults. Its first configuration had `allow-root = true` for the sake of one example, so each node's key was root on every machine until a later step took that out.

**Fix.** Users are admitted first, and the example runs as one of them.

**Test.** `deploy/rehearsal/rehearse` follows the guide word for word.
