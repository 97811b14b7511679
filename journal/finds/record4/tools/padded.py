"""padded.py BINARY SEED SECONDS: as fuzz.py with edges.py, but the engine also gets unlinked transit switches that take it past `crossing_marks`
(250 flows x 420 denies) or `exit_marks` (2,100 exits). A second run of the engine gets one such exit, which means the same."""
import sys,time,random,copy,collections,shutil,fuzz,edges
seed=int(sys.argv[2]); d=f'w/p{seed}'; end=time.time()+int(sys.argv[3]); C=collections.Counter()
while time.time()<end:
    seed+=1; r=random.Random(seed); net,base,ch=edges.make(seed,20,200); S=[x['name'] for x in net['switches']]
    if sum(len(l['ops']) for l in base)>200: continue
    routes=[o for l in base for o in l['ops'] if 'dst' in o]
    ops=[{**o,'action':'deliver'} for o in r.sample(routes,2)]; mode=r.choice(['cross','exits'])
    def pad(i,ops): net['switches'].append({'name':f'z{i}','transit':True}); base.append({'switch':f'z{i}','ops':ops})
    if mode=='exits': pad(0,ops)
    fuzz.dump(d+'s',net,base,ch)
    if mode=='exits': [pad(i,ops) for i in range(1,2100)]
    else:
        f=lambda n,i,m,a,**k:{'op':'set_filter','id':f'{n}{i}','priority':1,'match':{'vrf':'default','dst':'99.0.0.1',**m},'action':a,**k}
        pad(1,[f('f',i,{'dport':2*i},'discard') for i in range(250)]); pad(2,[f('d',i,{'sport':2*i},'deny',stage='out') for i in range(420)]+[f('f',i,{'dport':2*i},{'ports':['p']}) for i in range(250)]); net['links'].append(['z1','p','z2','p'])
    fuzz.dump(d,net,base,ch); rc,A,e=fuzz.check(d,t=12); _,B,_=fuzz.check(d+'s',t=5); C[mode]+=1; C['slow '+mode]+=rc is None; C['lines']+=len(A)
    bad=[(k,fuzz.gist(A[k]),fuzz.gist(B[k])) for k in A if k in B and B[k]['result']!='unknown' and fuzz.gist(A[k])!=fuzz.gist(B[k])]
    if bad or rc not in (0,1,3,None): print('BAD',seed,mode,rc,e[-200:],bad[:2],flush=True); shutil.copytree(d,f'bad/{seed}',dirs_exist_ok=True)
print('END',dict(C))
