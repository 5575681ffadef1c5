//! Stages that move between nodes which share a directory over NFS, with the longest caching that its default options allow.
//!
//! These start the kernel's NFS server, which is the whole machine's. So only `scripts/test-in-vm` runs them.

#[allow(dead_code, reason = "it is shared with the other tests of the binary")]
#[path = "../end_to_end/sandbox.rs"]
mod sandbox;
mod site;

use crate::site::Site;

/// Each `pause()` is a move. The program looks at its files, changes them on another node, and comes back.
const CHANGES: &str = "
os.makedirs('d/e'); os.chdir('d')
for name in 'grown', 'held', 'gone', 'old', 'replaced', 'mapped', 'mode', '../up': open(name, 'w').write('before')
held, memory = open('held', 'r+b', 0), mmap.mmap(os.open('mapped', os.O_RDWR), 0)
def look():
    names = 'grown held gone old new made replaced mapped mode e/inner ../up ../beside'.split()
    facts = lambda it: (it.st_ino, it.st_size, it.st_mode, it.st_mtime_ns)
    return ([facts(os.fstat(held.fileno())), os.pread(held.fileno(), 99, 0), memory[:]],
            [facts(os.stat(it)) for it in ('.', '..', 'e')], [sorted(os.listdir(it)) for it in ('.', '..', 'e')],
            [os.path.exists(it) and (facts(os.stat(it)), open(it).read()) for it in names])
look(); pause(); look(); pause()
for name in 'grown', 'made', 'fresh', 'e/inner', '../up', '../beside': open(name, 'a').write('after')
os.remove('gone'); os.rename('old', 'new'); os.rename('fresh', 'replaced'); os.chmod('mode', 0o600)
held.write(b'longer than before'); memory[:5] = b'after'; memory.flush()
was = look(); pause(); assert look() == was, [it for it in zip(sum(was, []), sum(look(), [])) if it[0] != it[1]]";

#[test]
fn a_stage_that_comes_back_sees_what_it_did_elsewhere() {
    let site = Site::new();
    let mut stage = site.start(CHANGES);
    ["a", "b", "a"].into_iter().for_each(|node| stage.move_to(node));
    stage.finish();
}

/// The kernel keeps what it knows of a file for as long as any process uses that.
#[test]
fn even_in_files_and_directories_that_others_have_kept_in_use() {
    let site = Site::new();
    let mut stage = site.start(CHANGES);
    stage.move_to("a");
    let _bystander = site.keep_running_on("a", "cd d && exec 3<grown 4<mode 5<old 6<e");
    ["b", "a"].into_iter().for_each(|node| stage.move_to(node));
    stage.finish();
}

/// The directory must not change, or the kernel would look every name in it up again.
#[test]
fn or_that_another_has_only_mapped() {
    let appends = "
os.mkdir('d'); open('d/grown', 'w').write('before'); pause(); os.stat('d/grown'); pause()
open('d/grown', 'a').write('after'); pause(); assert os.stat('d/grown').st_size == 11";
    let site = Site::new();
    let mut stage = site.start(appends);
    stage.move_to("a");
    let code = "import ctypes, os; it = os.open('d/grown', 0); ctypes.CDLL(None).mmap(0, 1, 1, 1, it, 0); \
                os.close(it); print('ready'); input()";
    let _bystander = site.keep_running_on("a", &format!("exec python3 -uc \"{code}\""));
    ["b", "a"].into_iter().for_each(|node| stage.move_to(node));
    stage.finish();
}

#[test]
fn what_is_only_in_the_sources_cache_arrives_too() {
    let code = "
log, size = os.open('log', os.O_CREAT | os.O_APPEND | os.O_WRONLY), open('mapped', 'w').write('....')
memory = mmap.mmap(os.open('mapped', os.O_RDWR), 0)
for at in range(4): os.write(log, b'%d' % at); memory[at] = ord('0') + at; pause()
assert (open('log').read(), open('mapped').read(), memory[:]) == ('0123', '0123', b'0123')";
    let site = Site::new();
    let mut stage = site.start(code);
    ["a", "b", "a", "b"].into_iter().for_each(|node| stage.move_to(node));
    stage.finish();
}

/// NFS keeps such a file under a hidden name, which the source's machine removes at its last close.
#[test]
fn an_open_file_that_has_been_removed_keeps_a_stage_where_it_is() {
    let code = "pause(); it = open('f', 'w+'); os.remove('f'); it.write('kept'); it.flush(); pause()\n\
                it.seek(0); assert it.read() == 'kept'; it.close(); pause()";
    let site = Site::new();
    let mut stage = site.start(code);
    stage.move_to("a");
    stage.stay_away_from("b", "removed");
    stage.move_to("b");
    stage.finish();
}

#[test]
fn make_sees_what_its_recipes_have_rewritten_on_another_node() {
    Site::new().build_on_a(
        r"printf 'out: mid\n\tcat mid >out\nmid: source\n\tcat source >mid\n' >Makefile
        for version in 1 2 3; do echo $version >source; build; cmp source out; done",
    );
}
