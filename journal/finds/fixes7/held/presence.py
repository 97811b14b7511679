"""Loads by grpcio, node and the command: direct, and through HAProxy (h2 and tcp), with other calls on the same connection. TLS=1 for TLS."""
from fabric import *
import grpc
def vi(n):
    o=b''
    while n>127: o+=bytes([n&127|128]); n>>=7
    return o+bytes([n])
def req(id,i,lines=b'',fin=False): return b'\x08'+vi(id)+b'\x10'+vi(i)+(b'\x1a'+vi(len(lines))+lines if lines else b'')+(b'\x28\x01' if fin else b'')
def scene(c):
    TLS=os.environ.get('TLS'); os.chdir(c.dir); json.dump(FABRIC,open('network.json','w'))
    open('cluster.toml','w').write('cluster="x"\nnetwork="network.json"\nnodes=[{name="g",role="gateway",address="127.0.0.1:11800",threads=2},{name="l",role="log",address="127.0.0.1:11811",data_dir="l"},{name="v",role="verifier",address="127.0.0.1:11821",threads=2}]\n')
    if TLS: need(subprocess.run([c.bin,'certs','--config','cluster.toml'],capture_output=True).returncode==0,'certs'); pem=open('tls/admin.pem','rb').read(); print(os.listdir('tls'))
    for n in 'glv': c.extra.append((n,subprocess.Popen([c.bin,'node','--config','cluster.toml','--name',n],stderr=open(n+'.log','w'))))
    open('h.cfg','w').write('global\n nbthread 1\n maxconn 100\ndefaults\n timeout client 60s\n timeout server 60s\n timeout connect 5s\nlisten t\n mode tcp\n bind 127.0.0.1:12001\n server g 127.0.0.1:11800\nlisten h\n mode http\n bind 127.0.0.1:12002 proto h2\n server g 127.0.0.1:11800 '+('ssl verify required ca-file tls/admin.pem crt tls/admin.pem alpn h2' if TLS else 'proto h2')+'\n')
    c.extra.append(('h',subprocess.Popen(['haproxy','-f','h.cfg'])))
    time.sleep(4); ok=True
    block=jl(fabric_base()).encode(); big=block*300
    for port in (11800,12001,12002):
        o=[('grpc.enable_http_proxy',0),('grpc.keepalive_time_ms',200)]; t=f'127.0.0.1:{port}'
        ch=grpc.secure_channel(t,grpc.ssl_channel_credentials(pem,pem,pem),o) if TLS and port!=12002 else grpc.insecure_channel(t,o)
        load=ch.stream_stream('/hopcheck.v1.Hopcheck/Load')
        for turn in range(10):
            id=now_us(); n=20 if turn<2 else 1; md=[('hopcheck-load',str(id))]*(turn%2); t0=time.time()
            for _ in range(turn%3): x=load(iter([req(id-1-_,0,block)]),timeout=30); time.sleep(turn*.001); x.cancel()
            try: got=len(list(load(iter([req(id,i,big) for i in range(n)]+[req(id,n,fin=True)]),metadata=md,timeout=30)))
            except grpc.RpcError as e: got=str(e.code())+str(e.details())
            if got!=n+1: ok=False
            if got!=n+1 or turn<3: print(port,turn,got,round(time.time()-t0,2),flush=True)
        if not TLS:
            m=b''.join(b'\0'+len(x).to_bytes(4,'big')+x for x in [req(now_us()//10**6+port,0,big),req(now_us()//10**6+port,1,fin=True)]); open('m','wb').write(m)
            print('node',subprocess.run(['node','-e',f"const s=require('http2').connect('http://{t}');const r=s.request({{':method':'POST',':path':'/hopcheck.v1.Hopcheck/Load','content-type':'application/grpc',te:'trailers'}});r.on('trailers',h=>console.log(h['grpc-status'],h['grpc-message']));r.on('data',d=>console.log(d.length));r.on('close',()=>s.close());r.end(require('fs').readFileSync('m'))"],capture_output=True,text=True,timeout=30).stdout.split())
        if not TLS or port!=12002:
            r=subprocess.run([c.bin,'load','--server',t,'-'],input=big*10,capture_output=True,timeout=40,env={**os.environ,**({'HOPCHECK_CREDENTIAL':'tls/admin.pem'} if TLS else {})}); print('cli',r.returncode,r.stderr[-100:]); ok&=r.returncode==0
    print([l for l in open('g.log') if 'INFO' not in l][:5]); return ok
main(scene)
