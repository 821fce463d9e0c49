import os, sys, time
import importlib.abc, importlib.util
def patch(m):
    import threading, asyncio, collections, queue
    from functools import partial
    from weightline.common import threads as T
    from weightline.policy.agent import line
    V=os.environ.get('V','').split(',')
    line.AT_ONCE=64 if 'w64' in V else 16
    cores=sorted(os.sched_getaffinity(0)); core=cores[-1]
    def name(work):
        n=getattr(work,'func',work)
        if getattr(n,'__name__','')=='patiently': n=work.args[0]
        while hasattr(n,'func'): n=n.func
        return getattr(n,'__qualname__','')
    SHORT={'_inspect','Filling._prepare','ArrivingCopy.prepare','Filling._finish','_let_go','write_secret'}
    o=T._settle
    if 'all' in V:
        for t in os.listdir('/proc/self/task'): os.sched_setaffinity(int(t),{core})
    if 'pin' in V:
        def s(out,work):
            os.sched_setaffinity(0,{core}); o(out,work)
        T._settle=s
    if 'turn' in V:
        L=threading.Lock(); N=SHORT|{'Disk.perform_all'}|({'Flush.run'} if 'flush' in V else set())
        def s(out,work):
            if name(work) in N:
                with L: o(out,work)
            else: o(out,work)
        T._settle=s
    if 'queue' in V:
        orig=T.in_thread; Q=collections.deque(); running=[False]
        async def drain():
            while Q:
                batch=[Q.popleft() for _ in range(min(len(Q),32))]
                def work():
                    out=[]
                    for w,_ in batch:
                        try: out.append((w(),None))
                        except BaseException as e: out.append((None,e))
                    return out
                for (r,e),(_,f) in zip(await orig('brief',work),batch):
                    if not f.done(): f.set_exception(e) if e else f.set_result(r)
            running[0]=False
        N=SHORT|({'Flush.run'} if 'flush' in V else set())
        async def it(n,work,*a):
            w=partial(work,*a)
            if name(w) not in N: return await orig(n,work,*a)
            Q.append((w,f:=asyncio.get_running_loop().create_future()))
            if not running[0]: running[0]=asyncio.create_task(drain())
            return await f
        for mod in list(sys.modules.values()):
            if mod and mod.__name__.startswith('weightline') and mod.__dict__.get('in_thread') is orig: mod.in_thread=it
class F(importlib.abc.MetaPathFinder):
    def find_spec(s,n,p,t=None):
        if n!='weightline.agent.process': return None
        sys.meta_path.remove(s); sp=importlib.util.find_spec(n); ex=sp.loader.exec_module
        def e(m):
            ex(m); r=m.run
            def run(*a,**k): patch(m); return r(*a,**k)
            m.run=run
        sp.loader.exec_module=e; return sp
sys.meta_path.insert(0,F())
