//! The socket on which a local cluster's supervisor is asked for another node.
//!
//! A request is a node's name, or nothing for a new one. The answer is `+` and the name, or `-` and
//! the reason. Each ends with its connection's direction.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::time::Duration;

use crate::cluster::Cluster;
use crate::dir::ClusterDir;
use crate::error::{ClusterError, Doing};

const SOCKET: &str = "supervisor.socket";
const REQUEST_BYTES_MAX: u64 = 256;
const REQUEST_PATIENCE: Duration = Duration::from_secs(2);

pub struct Reception {
    listener: UnixListener,
    path: PathBuf,
}

impl Reception {
    pub fn open(cluster: &Cluster) -> Result<Self, ClusterError> {
        let path = cluster.dir().join(SOCKET);
        // The cluster has the directory's lock, so what is there was left by a supervisor that was killed.
        fs::remove_file(&path).ok();
        let bind = || {
            let listener = UnixListener::bind(&path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            listener.set_nonblocking(true).map(|()| listener)
        };
        Ok(Self { listener: bind().doing(format!("make {}", path.display()))?, path })
    }

    /// Starts the node that the next caller asks for, if one is waiting.
    pub fn attend(&self, cluster: &mut Cluster) {
        let Ok((mut caller, _)) = self.listener.accept() else { return };
        caller.set_read_timeout(Some(REQUEST_PATIENCE)).ok();
        let Ok(name) = io::read_to_string((&caller).take(REQUEST_BYTES_MAX)) else { return };
        let answer = match cluster.join(Some(name.as_str()).filter(|name| !name.is_empty())) {
            Ok(name) => format!("+{name}"),
            Err(error) => format!("-{error}"),
        };
        caller.write_all(answer.as_bytes()).ok();
    }
}

impl Drop for Reception {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

impl ClusterDir {
    /// Has the supervisor start this node again, or a new one. Returns its name once it has joined.
    pub fn ask_for_node(&self, name: Option<&str>) -> Result<String, ClusterError> {
        let mut supervisor = match UnixStream::connect(self.path().join(SOCKET)) {
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => {
                return Err(ClusterError::NoSupervisor(self.path().into()));
            }
            connected => connected.doing("ask the supervisor, which only its own user may")?,
        };
        let mut ask = || {
            supervisor.write_all(name.unwrap_or_default().as_bytes())?;
            supervisor.shutdown(Shutdown::Write)?;
            io::read_to_string(&supervisor)
        };
        match ask().doing("ask the supervisor")?.split_at_checked(1) {
            Some(("+", name)) => Ok(name.to_owned()),
            Some((_, why)) => Err(why).doing("add the node"),
            None => Err(ClusterError::NotRunning(self.path().into())),
        }
    }
}
