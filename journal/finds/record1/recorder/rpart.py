import random
src=open('partitions.py').read(); exec(src[:src.index('def cuts')])
r=random.Random(5); END=time.time()+420
while time.time()<END:
    st=rig.whole(60) or give_up('not whole'); L=st['leader']; p=r.choice([.2,.35,.5])
    cut={(a,b) for a in rig.logs for b in rig.names if (a<b or b not in rig.logs) and r.random()<p+(.25 if a==L and b not in rig.logs else 0)}; cut|={(b,a) for a,b in cut}
    good=[a for a in rig.logs if sum((a,b) not in cut for b in rig.logs)>len(rig.logs)/2 and all(any((a,b) not in cut for b in g) for g in (rig.gws,rig.vers))]
    if not good: continue
    rig.cut(cut); time.sleep(.3); end=time.time()+20; seq+=1; ops=[{'op':'set_group','id':'g','ports':[SPINES[seq%3]]}]
    t=soon(f'changes?if_safe=true&key={seq}',[{'switch':'l1','ops':ops}],end)
    print(t,*(['leader',L,'good',good,{a:[b for b in rig.names if (a,b) in cut] for a in rig.logs},rig.run('log','status','--config',rig.cfg).stdout] if t=='NONE' else []),flush=True); rig.cut([]); time.sleep(1)
