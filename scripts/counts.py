import mmap,array,sys,time,os,subprocess,json,threading
# counts.py BIN WORKLOAD SEED MEMBERS SPAN variant...   variant = "0=1,1=1" or "-"
N='near slow new silent later-in-turn hello timeouts data urgent reply ack dial cut-delay cut-overflow paced w-nosleep w-transport-timer w-packet w-host-timer w-tick w-links w-stale w-wake w-other all few share none deferred no-sockets'.split()+[f'x{i}' for i in range(30,64)]
path=f'/dev/shm/counts{os.getpid()}'; f=open(path,'w+b'); f.truncate(8*32*64*65); m=memoryview(mmap.mmap(f.fileno(),0)).cast('Q')
b,w,seed,members,span,*vs=sys.argv[1:]; m[2]=int(members); span=int(span)
import re; t=re.sub(r'(?m)^duration_s = .*',f'duration_s = {span*len(vs)+2}',open(w).read()); open(path+'.toml','w').write(t)
def snap(): return [sum(m[i+2048::2048]) for i in range(2048)]
def stat():
    cs={f'cpu{c}' for c in os.sched_getaffinity(0)}; r=[list(map(int,l.split()[1:])) for l in open('/proc/stat') if l.split()[0] in cs]
    return [sum(x[i] for x in r) for i in range(8)]
p=subprocess.Popen([b,'bench',path+'.toml','--json','--slowest','slow.csv','--seed',seed,*os.environ.get('ARGS','').split()],stdout=open('last.json','w'),stderr=subprocess.PIPE,text=True,env={**os.environ,'DRIFTLINE_COUNTS':path})
for l in p.stderr:
    if l.startswith('measuring'): break
else: print(l)
import ctypes,struct,glob,collections
libc=ctypes.CDLL(None,use_errno=True); T={'l':[],'h':[]}
for t in glob.glob(f'/proc/{p.pid}/task/*/children'):
  for c in open(t).read().split():
    T['l'].append(int(c))
    T['h']+=[int(x.split('/')[4]) for x in glob.glob(f'/proc/{c}/task/*/comm') if open(x).read().startswith('heartbeat')]
def sched(k,pol,nice,sl):
    a=struct.pack('IIQiIQQQ',48,pol,1,nice,0,sl*1000,0,0)
    for t in T[k]: libc.syscall(314,t,a,0)
def ctx():
    return sum(int(re.search(r'nonvoluntary_ctxt_switches:\s+(\d+)',open(f'/proc/{t}/status').read())[1]) for t in T['l'][::10])*10
ACC=collections.defaultdict(lambda:[[0]*2048,[0]*8,0,0])
T0=time.time()
for n,v in enumerate(vs):
    for i in range(16):
        if i!=2: m[i]=0
    K=dict(hs=100,ls=300,hn=-20,lp=0)
    if v!='-':
        for kv in v.split(','):
            k,x=kv.split('=')
            if k in K: K[k]=int(x)
            else: m[int(k)]=int(x)
    sched('l',K['lp'],0,K['ls']); sched('h',0,K['hn'],K['hs'])
    c=ctx(); a=snap(); s=stat(); t=time.time(); time.sleep(T0+(n+1)*span-t); A=ACC[v]
    A[0]=[z+y-x for x,y,z in zip(a,snap(),A[0])]; A[1]=[z+y-x for x,y,z in zip(s,stat(),A[1])]; A[2]+=time.time()-t; A[3]+=ctx()-c
SP=span
print(*(f'{n} {ACC["-"][0][r*32]/ACC["-"][2]:.0f}' for r,n in enumerate(N) if n.startswith('w-') or n in 'data urgent reply ack dial paced'.split()))
for v,(d,s,span,c) in ACC.items():
    s=[x/100/span for x in s]; print(f'preempted {c/span:.0f}',end=' ')
    o=[f'busy {s[0]+s[1]+s[2]+s[5]+s[6]:.1f} idle {s[3]:.1f}']
    for r,n in enumerate(N):
        if os.environ.get('ROWS') and n not in os.environ['ROWS'].split(): continue
        row=d[r*32:r*32+32]
        if row[0]: o.append(f'{n} {row[0]/span:.0f}'+(f'/{sum(row[10:])/row[0]:.1%}' if row[1] else ''))
    print('==',v,', '.join(o),flush=True)
p.stderr.read(); p.wait(); os.unlink(path); os.unlink(path+'.toml')
import statistics as st
r=json.load(open('last.json')); T=r['curves']['timeline']
for v in ACC:
    w=[x for x in T for i,u in enumerate(vs) if u==v and i*SP+.5<=x['from_s'] and x['to_s']<=(i+1)*SP+.01]
    print(v,*(f"{k} {st.median(x[k] or 0 for x in w)/1e3:.2f}" for k in ('p50','p99','p99_meeting_move')))
print('violations',r['violations'],'cores',r['cost']['cores'],'open',r['opening_s'],r['writes']['wait_meeting_move']['p99'])
