"""Random trees of links, mounts and modes on two machines, and random uses of random paths in them.

Each line must give bash's output, status and files, or else 125 with a path. One that names its path must not even do that.
Run as root on the caller's machine: oracle.py DRIFTLINE NODE PID_OF_NODE FIRST_SEED SEEDS
"""

import collections
import os
import random
import shlex
import subprocess
import sys

DRIFTLINE, NODE, PID = sys.argv[1:4]
AS_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
ON_NODE = ["nsenter", "--mount", "--target", PID]
# The same names are everywhere, so that one can pass for another.
NAMES = ["p", "q", "local"]
SHARED = "/srv/shared/t"
LINES_EACH = 14
USES = [
    "cat $P",
    "test -e $P; echo $?; test -d $P; echo $?; test -L $P; echo $?",
    "test -r $P; echo $?; test -w $P; echo $?",
    "ls $P",
    "readlink $P; true",
    "realpath -e $P",
    "stat -c %F:%a $P",
    "cd $P && pwd && pwd -P",
    "pwd; cd ..; pwd; cat $P",
    "echo $P/*",
    "echo new >$P/new; true",
    "mkdir $P/new; true",
    "ln -s nowhere $P/new; true",
    "[[ $(cat $P 2>&1) = *No?such* ]]",
    "stat -f -c %b $P",
]


def root(script, prefix=()):
    return subprocess.run([*prefix, "bash", "-ec", script], check=True, stdout=subprocess.PIPE, cwd="/").stdout


def walk(dice, most):
    return "/".join(dice.choice(NAMES * 3 + [".."]) for _ in range(dice.randint(1, most)))


def anywhere(dice):
    top = dice.choice([SHARED, SHARED, "/srv", "/srv/local"])
    return f"{top}/{walk(dice, 3)}"


def grow(dice, top, names, owner, depth=2):
    """The commands that make a tree, and its directories."""
    commands, directories = [], []
    for name in names:
        path, kind = f"{top}/{name}", dice.choice("ddddflll-" if depth else "ffl-")
        if kind == "f":
            commands.append(f"echo {owner}:{path} >{path}; chmod {dice.choice([644, 666, 600])} {path}")
        elif kind == "l":
            target = dice.choice([anywhere(dice), walk(dice, 2), SHARED, f"{SHARED}/{dice.choice(NAMES)}"])
            commands.append(f"ln -s {target} {path}")
        elif kind == "d":
            below = grow(dice, path, NAMES, owner, depth - 1)
            commands += [f"mkdir -m {dice.choice([777, 777, 777, 755, 711, 700])} {path}", *below[0]]
            directories += [path, *below[1]]
    return commands, directories


def plant(dice):
    commands, directories = grow(dice, SHARED, NAMES, "all")
    root("\n".join([f"mkdir -m 777 {SHARED} {SHARED}/disk", *commands]))
    points = [dice.choice([f"{SHARED}/disk", *directories])]
    sides = [("caller", ()), ("node", ON_NODE)]
    for owner, prefix in sides:
        commands = grow(dice, "/srv/local", NAMES, owner)[0]
        # Only this node has a root of its own.
        if owner == "caller" or NODE == "c":
            commands += grow(dice, "/srv", NAMES[:2], owner)[0]
        root("\n".join(commands), prefix)
    mounts = [(point, *dice.choice(sides)) for point in points]
    for point, owner, prefix in mounts:
        root("\n".join([f"mount -t tmpfs -o mode=777,size=1m none {point}", *grow(dice, point, NAMES, owner, 1)[0]]), prefix)
    return mounts


def climbs_out_of_closed(path):
    """No mask hears of that. See `a_program_cannot_pass_through_a_closed_directory_to_its_parent`."""
    here, names = "/", path.split("/")
    for _ in range(400):
        if not names or not os.path.isdir(here):
            break
        name = names.pop(0)
        if not os.stat(here).st_mode & 1:
            return name == ".."
        found = os.path.normpath(os.path.join(here, name))
        if os.path.islink(found):
            target = os.readlink(found)
            here, names = "/" if target.startswith("/") else here, target.split("/") + names
        else:
            here = found
    return False


def clear(mounts):
    for point, _, prefix in mounts:
        root(f"umount --lazy {point}", prefix)
    for prefix in [(), ON_NODE]:
        root("rm -rf /srv/{p,q} /srv/local/{p,q,local}", prefix)
    root(f"rm -r {SHARED}")


def outcome(runner, line, path, setting):
    """What it prints and returns, and the files that it has made on either machine."""
    command = shlex.join([*AS_USER, *runner, line])
    ended = subprocess.run(["bash", "-c", f"{setting}; exec timeout --kill-after 5 60 {command}"], input=f"{path}\n", check=False, capture_output=True, text=True, cwd="/")
    take = "find /srv/ -name new -prune -print -exec rm -r {} + | sort"
    return (ended.stdout, ended.returncode, root(take), root(take, ON_NODE)), ended.stderr


def main():
    counts, faults = collections.Counter(), []
    first, seeds = map(int, sys.argv[4:])
    for seed in range(first, first + seeds):
        dice = random.Random(seed)
        mounts = plant(dice)
        for _ in range(LINES_EACH):
            use, is_named = dice.choice(USES), dice.random() < 0.3
            path = anywhere(dice) if dice.random() < 0.7 else walk(dice, 3)
            is_named &= "cd .." not in use
            line = "{ " + (use.replace("$P", path) if is_named else f"read -r P; {use}") + "; }"
            places = [it for it in (anywhere(dice) for _ in range(4)) if os.path.realpath(it).startswith(SHARED)]
            # Most lines that work in the mount would show only that they stay.
            places = [it for it in places if dice.random() < 0.2 or not os.path.realpath(it).startswith(mounts[0][0])]
            usable = [it for it in places if subprocess.run([*AS_USER, "test", "-d", f"{it}/."], check=False).returncode == 0]
            directory = [*usable, SHARED][0]
            if climbs_out_of_closed(os.path.join(directory, path)):
                continue
            setting = f"cd {SHARED}; cd {directory} 2>/dev/null; export HOME={anywhere(dice)}"
            wanted, _ = outcome(["bash", "-c"], line, path, setting)
            got, said = outcome([DRIFTLINE, "run", "--verbose"], line, path, setting)
            is_refused = got[1] == 125 and not is_named and any("/" in it for it in said.splitlines() if "error" in it)
            if got == wanted:
                counts["exact there" if f"started on {NODE}" in said else "exact beside its caller"] += 1
            elif is_refused and got[2:] == (b"", b""):
                counts["refused"] += 1
            else:
                faults.append(f"seed {seed}: {setting}; P={path}; {line}\n  bash {wanted}\n  run  {got}\n  {said!r}")
        clear(mounts)
    summary = f"{dict(counts)} and {len(faults)} faults"
    print(summary)
    # To refuse everything, or to keep it all beside its caller, would be right too.
    if faults or counts["exact there"] < counts.total() / 3:
        sys.exit("\n".join([summary, *faults]))


main()
