# A move took a living server's Unix path

Status: fixed. Test: `sockets::servers::a_move_leaves_the_path_of_a_control_socket_to_the_server_that_has_it`.

**How it showed.** In an independent test of the services, a newer server took over the path at which a worker also listened. The worker moved, and the newer server's clients reached it from then on.

**Cause.** The source took any file at the path for the listener's own, and the target removed whatever socket it found.

**Fix.** The source carries the file only if the listener is bound to that inode. The target removes only that very file, or one at which nothing listens. It asks by connecting a socket for datagrams, which a living listener never hears of. Otherwise the worker listens where nobody can call it, as it did before the move.

**Cost.** One field in protocol 51.
